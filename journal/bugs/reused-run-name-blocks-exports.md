# F1608: reused run name blocks exports

**Found by** an independent, model-run test of lost bank runs.

**How it showed.** A restore loses May's run and its request. A colleague, whose folder lacks that record, exports Ben's new
request under the month's name too. The treasurer can then export nothing: another id says to export May
first, and May only ever finds the colleague's run. Ada's lost request is never listed.
With --control the colleague's run has another name.

**Cause,** from reading the code. A name that the chain has never reaches the code that puts a run back.

**Fix.** A lost run holds exports up only while one of its paid requests waits, and then its name reaches it first. See [lost bank runs](../lost-bank-runs.md).

**Test.** [`treasury/reused_run_name_blocks_exports`](../../tests/regression/cases/treasury/reused_run_name_blocks_exports.py).
