# F384: `revoke` calls a final payment not final

**Found by** an independent, model-run test of the changes to the treasury and its commands. The fix of F425 caused it.

**How it showed.** While nothing became final, `revoke` of a payment that had long been final waited for its time-out, and then said that it was not final yet.

**Cause.** It waited for the latest confirmed block, and not for the payment's.

**Fix.** It waits only if the final state lacks the payment or the change. A stale final state will do for that.

**Test.** `tests/regression/run F384`.

**Cost.** One more view.
