# F2157: a late relayed bid counts in a busy auction

**Found by** weighing the designs for [a busy callee](../blocked-calls.md). It is the cost of the one that was built.

**How it showed.** A stranger filled an auction's line before its deadline, and bid through a contract of their own after it. The auction was told that the bid was in time.

**Cause.** A relayed call passes its callee's line, and is told the time of that line's first call. This lasts until the calls from before the deadline have run.

**Open.** With the present time, a relayed settlement shut out timely bids. When the call waited for the line, a flood made timely bids late. Under rules 4 a relay that was called before the deadline can choose its bid at any time after it, with no flood.

**Test.** The case `turns/late_relayed_bid_counts`, which is expected to fail.
