# F1107: a held status is half stale

**Found by** an independent, model-run test of clients' requests against the promises.

**How it showed.** In a stall, a held status had `"stale": true`, an age of milliseconds and no stale header.

**Cause.** The freshness from before the hold was judged again by the clock after it.

**Fix.** The body's mark and the headers are decided together, before the hold.

**Test.** `tests/regression/run F1107`.
