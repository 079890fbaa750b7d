# F1913: pivot totals join the register

**Found by** an independent, model-run test of the fixes of sheets and the API.

**How it showed.** The day's changes come from a pivot table, which by default puts each branch's total above its members. In
a second sheet, a count stands between the members and their total. Every figure is right, and no label looks
like an id such as M-1, yet `import --changes` admits these rows as members, and the dividend pays them.
With --control each total directly follows its members, and both sheets are refused.

**Cause.** treasury/src/batch/joiners.rs `possible_totals`: `sums_a_run` looks only upwards, `sums_all` and `counts_all` count the other label rows as members, and `stands_out` is false after another label.

**Fix.** The guessing from figures and places is gone. In a sheet of several rows, a bare new id is a joiner's only if it continues a series of ids that the register has.
Any other needs an address, `new` or `--members`. That also keeps out a total whose figure is wrong. The cost falls on registers whose ids are names, since a name and a label look alike.
A label that has the very form of the members' ids, such as the year 2027 among numbers of four digits, is still byte for byte a joiner's row.

**Test.** [`treasury/pivot_totals_join_the_register`](../../tests/regression/cases/treasury/pivot_totals_join_the_register.py). The unit tests of `batch/joiners.rs` try labels against each kind of id.
