# F2152: a call that nothing wakes freezes an exchange

**Found by** an independent, model-run test of the fixes of order and of late approvals.

**How it showed.** A stranger named their token to an exchange. The exchange's whole line then slept for an eighth of the age of an old call to that token.

**Cause.** A wait counted as moving if the callee's own line had no earlier call, though the earlier relayed call was asleep and nothing woke it.

**Fix.** The one order for direct and relayed calls, which no release had, [is undone](../blocked-calls.md). A call no longer waits for a callee that is only busy. That reopens [F1721](relayed-call-passes-a-line.md), and costs [F2157](late-relayed-bid-counts.md).

**Test.** The case `contracts/unwoken_waiter_freezes_an_exchange`.
