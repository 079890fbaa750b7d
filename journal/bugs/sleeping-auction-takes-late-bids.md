# F2238: sleeping auction takes late bids

**Found by** an independent, model-run test of the second fixes of order and of marks.

**How it showed.** While an auction's token is being upgraded, anyone can bid after the deadline, with no flood.

A callable auction and its token have one deployer. During the token's upgrade one call that needs the token
comes before the deadline, and the auction's line sleeps. Long after it, a stranger bids through a contract of
their own. That lands at once, and is told the sleeping call's time. With --control they bid directly.

**Cause.** order.rs `callee_time` gives the time of the line's first call even while that line sleeps for a trusted token's upgrade, and nest.rs `invoke` lets a relayed call land meanwhile, since the auction is not locked. So the auction's time stands still for relayed calls.

**Fix.** That of [F2157](late-relayed-bid-counts.md): no callee is told a time before a block first held the transaction.

**Test.** [`contracts/sleeping_auction_takes_late_bids`](../../tests/regression/cases/contracts/sleeping_auction_takes_late_bids.py), and `calls::order` in the ledger.
