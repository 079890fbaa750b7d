# F164: a row of totals with a count was refused

**Found by** an independent, model-run test of the clients and sheets.

**How it showed.** `Total`, `=COUNTA(…)`, `=SUM(…)` with no computed results stopped a workbook.

**Cause.** A formula with no result under the id or the address made a row a member's before its label was read.

**Fix.** The label is read first. It may also follow shares that are the first column.

**Test.** `a_formula_counts_only_if_it_was_computed`, and `tests/regression/run F164`.

**Cost.** None.

**Ended by** [control totals](../sheet-control-totals.md): a sheet with two readings loads only as its stated totals say. The tests of the rules above were rewritten for that.
