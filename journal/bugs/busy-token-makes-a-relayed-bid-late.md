# F2151: a busy token makes a relayed bid late

**Found by** an independent, model-run test of the fixes of order and of late approvals.

**How it showed.** A bid came in time through a wallet, and the auction called a token that a stranger had flooded. The auction was told that the bid was late.

**Cause.** A waiting call held a place only at the callee that had stopped it, and none at the contracts on its way.

**Fix.** The one order for direct and relayed calls, which no release had, [is undone](../blocked-calls.md). A call no longer waits for a callee that is only busy. That reopens [F1721](relayed-call-passes-a-line.md), and costs [F2157](late-relayed-bid-counts.md).

**Test.** The case `contracts/busy_token_makes_a_relayed_bid_late`.
