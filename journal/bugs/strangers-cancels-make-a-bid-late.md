# F2156: a stranger's cancels make a bid late

**Found by** an independent, model-run test of the fixes of order and of late approvals.

**How it showed.** A timely bid waited for a busy token. A stranger cancelled nine long calls of their own to the auction, and the bid was told that it was late.

**Cause.** Each cancel woke the line, and the same wait was counted anew. After eight the bid stepped aside.

**Fix.** The one order for direct and relayed calls, which no release had, [is undone](../blocked-calls.md). A call no longer waits for a callee that is only busy. That reopens [F1721](relayed-call-passes-a-line.md), and costs [F2157](late-relayed-bid-counts.md).

**Test.** The case `contracts/strangers_cancels_make_a_bid_late`.
