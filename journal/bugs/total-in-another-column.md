# F134: a total in another column was not checked

**Found by** an independent, model-run test of the operators' and officers' tools.

**How it showed.** A sheet that had lost a member was imported, though its last row said `Total,3746`.

**Cause.** A row of totals with nothing under the shares was taken for a note.

**Fix.** Its numbers are read wherever they stand, and one must be the sum of the shares. A lone number may count the members instead. A column in which members have other numbers keeps its own total.

**Test.** `a_total_is_checked_wherever_its_row_states_it`, and `tests/regression/run F134`.

**Cost.** A label such as `Total 2027` is refused, with its line.

**Ended by** [control totals](../sheet-control-totals.md): a sheet with two readings loads only as its stated totals say. The tests of the rules above were rewritten for that.
