# F383: a wrong total passes if its label has several words

**Found by** an independent, model-run test of the changes to the treasury and its commands. The first fix of F428 caused it.

**How it showed.** `Summe Mitglieder,3,,` under two members loaded, and a right total with such a label was refused.

**Cause.** That fix took a label of several words beside an id for a member's name.

**Fix.** The second fix of F428, which was made before this was known, asks about the id and the shares instead.

**Test.** `tests/regression/run F383`.

**Cost.** That of F428.

**Ended by** [control totals](../sheet-control-totals.md): a sheet with two readings loads only as its stated totals say. The tests of the rules above were rewritten for that.
