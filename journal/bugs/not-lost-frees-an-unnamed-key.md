# F2763: `--not-lost` frees an unnamed key

**How it showed.** A `correct` of several members was refused for one retired address, which was safe. The advised `--not-lost` then also brought back another, which was stolen.

**Cause.** The command refused at the first such row, but the option answers for all rows.

**Fix.** The refusal names every retired address.

**Test.** [`treasury/not_lost_frees_an_unnamed_key`](../../tests/regression/cases/treasury/not_lost_frees_an_unnamed_key.py).
