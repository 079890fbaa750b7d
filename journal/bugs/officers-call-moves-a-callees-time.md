# F2154: an officer's call moves a callee's time

**Found by** an independent, model-run test of the fixes of order and of late approvals.

**How it showed.** A relayed bid waited for a busy auction. An officer's call went first, and the bid was told that call's time.

**Cause.** A callee was never told less than the time of its latest landing, which a board's call raises past the calls that wait.

**Fix.** The one order for direct and relayed calls, which no release had, [is undone](../blocked-calls.md). A call no longer waits for a callee that is only busy. That reopens [F1721](relayed-call-passes-a-line.md). A callee's time now has a row of its own, which no landing raises past a waiting call.

**Test.** The case `contracts/officers_call_moves_a_callees_time`.
