# F3550: a leaver's totals pass for a joiner's

**Found by** a search for the mistake of F3305 elsewhere.

**How it showed.** Ann was paid as 1001 and left, and Dan joined as 1001. `treasury totals` printed her income under his id.

**Cause.** The same as that of [F3305](totals-go-by-ids-that-have-passed-on.md). A leaver has no other id to print.

**Fix.** Her row is under `1001 (former holder)`, which no lookup by id takes for Dan's. The audit accepts that mark only where the id has passed on.

**Test.** [`treasury/leavers_totals_pass_for_a_joiners`](../../tests/regression/cases/treasury/leavers_totals_pass_for_a_joiners.py).

**Cost, and what is left.** The command reads the register's list of leavers, and looks up each id that has been used again. The audit does not miss the mark if it is left out, since the id may have passed on after the printing.
