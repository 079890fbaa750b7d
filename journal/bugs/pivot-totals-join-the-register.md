# F1913: pivot totals join the register

**Found by** an independent, model-run test of the fixes of sheets and the API.

**How it showed.** The day's changes come from a pivot table, which by default puts each branch's total above its members. In
a second sheet, a count stands between the members and their total. Every figure is right, and no label looks
like an id such as M-1, yet `import --changes` admits these rows as members, and the dividend pays them.
With --control each total directly follows its members, and both sheets are refused.

**Cause.** treasury/src/batch/joiners.rs `possible_totals`: `sums_a_run` looks only upwards, `sums_all` and `counts_all` count the other label rows as members, and `stands_out` is false after another label.

**Fix.** None has been tried yet.

**Test.** [`rows/pivot_totals_join_the_register`](../../known-bugs/cases/rows/pivot_totals_join_the_register.py), which is expected to fail.
