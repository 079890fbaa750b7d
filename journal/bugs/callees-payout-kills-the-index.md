# F1640: callees payout kills the index

**Found by** an independent, model-run test of the fixes of the engine, the index and the audit.

**How it showed.** On a chain with large steps, one call of a contract ends every archive's index for good.

The chain has `step_units = 10000`, so a first run may use 80,000 units. A callee pays 12,000 accounts with a
memo. The index puts all that a callee paid into one row, now with a copy of the memo for each payment. That
passes the 1 MiB that a value may have. The archive deletes its index, and fails at the same block each time
that it makes it again. Release 0.4.0 takes this call, and fails from about 20,600 payments, which need steps
twice as large. With --control the callee pays 11,000.

**Cause,** from reading the code. All those payments go into one row, which may have at most 1 MiB. Before the memos of F1104's fix it took 21,000.

**Fix.** Each entry has a row of its own, so no row grows with a call. And a failure that does not lie in the index's files no longer deletes it. See [An index that is never thrown away](../irreplaceable-index.md).

**Test.** [`backup/callees_payout_kills_the_index`](../../tests/regression/cases/backup/callees_payout_kills_the_index.py).
