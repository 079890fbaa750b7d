# F2150: a second relayed bid is late

**Found by** an independent, model-run test of the fixes of order and of late approvals.

**How it showed.** Two bids came in time through one wallet to a busy auction. A bid from after the deadline passed the second, which was told that it was late.

**Cause.** Only the first call of a sleeping line held a place among its callee's calls.

**Fix.** The one order for direct and relayed calls, which no release had, [is undone](../blocked-calls.md). A call no longer waits for a callee that is only busy. That reopens [F1721](relayed-call-passes-a-line.md), and costs [F2157](late-relayed-bid-counts.md).

**Test.** The case `contracts/second_relayed_bid_is_late`.
