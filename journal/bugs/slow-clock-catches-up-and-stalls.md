# F342: a slow clock that catches up stops blocks

**Found by** an independent, model-run test of the changes to the ledger and the clocks.

**How it showed.** One of three producers had a clock 90 s slow, and was down for 40 s. Another stopped as it returned, and no block came for 30 to 42 s.

**Cause.** The fix of [F311](lone-clock-takes-the-chain-ahead.md) bounded its time from its old last block, before it had caught up.

**Fix.** That fix is undone.

**Test.** `tests/regression/run F342`, which is a race: it showed the bug in 2 runs of 5.

**Cost.** F311 is open.
