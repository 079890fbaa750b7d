# F2157: a late relayed bid counts in a busy auction

**Found by** weighing the designs for [a busy callee](../blocked-calls.md). It is the cost of the one that was built.

**How it showed.** A stranger filled an auction's line before its deadline, and bid through a contract of their own after it. The auction was told that the bid was in time.

**Cause.** A relayed call passes its callee's line, and is told the time of that line's first call. This lasts until the calls from before the deadline have run.

**Fix.** No callee is told a time before a block first held the transaction. See [what can hold together](../blocked-calls.md#what-can-hold-together).

**Wrong guess.** That an auction which stays open too long is the lesser harm. Rules 4 never dated a call back, so contracts rely on that.

**Cost.** A late relayed settlement is due though timely bids wait, as under rules 4 ([F1721](relayed-call-passes-a-line.md)). A relay that was called in time can still choose its bid while the flood lasts.

**Test.** The case `contracts/late_relayed_bid_counts`, and `calls::order` in the ledger.
