# F2155: many relayed calls crawl

**Found by** an independent, model-run test of the fixes of order and of late approvals.

**How it showed.** Of 3,000 relayed calls that waited for one token, about 40 ran in 300 idle blocks. An exchange that called the token slept meanwhile.

**Cause.** All were looked at in every block, and the one whose turn it was had to queue among the rest.

**Fix.** The one order for direct and relayed calls, which no release had, [is undone](../blocked-calls.md). A call no longer waits for a callee that is only busy. That reopens [F1721](relayed-call-passes-a-line.md), and costs [F2157](late-relayed-bid-counts.md).

**Test.** The case `contracts/many_waiters_crawl`.
