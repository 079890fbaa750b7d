# F2153: an officer's calls make a bid late

**Found by** an independent, model-run test of the fixes of order and of late approvals.

**How it showed.** A timely bid waited for a busy token. After nine calls by an officer of the auction, it was told that it was late.

**Cause.** Each call of the board woke the line, and the same wait was counted anew. After eight the bid stepped aside.

**Fix.** The one order for direct and relayed calls, which no release had, [is undone](../blocked-calls.md). A call no longer waits for a callee that is only busy. That reopens [F1721](relayed-call-passes-a-line.md), and costs [F2157](late-relayed-bid-counts.md).

**Test.** The case `contracts/officers_calls_make_a_bid_late`.
