# F2450: stranger chooses a bid after the deadline

**Found by** an independent, model-run test of deadlines and late copies.

**How it showed.** A stranger chooses his bid after the deadline, and the auction is told that it was in time.

The owner's router bids what a contract that the bidder names says, such as his token or his vault. The
stranger locks the router with a long call, and parks his bid behind that. After the deadline, and after the
auction has run direct calls, he reads the rival's bid, writes a higher one into his own contract, and
cancels the lock. The manual grants this only to the deployer's contracts. With --control the router is his.

**Cause.** runtime/nest.rs tell_time: all_trust looks only at the present stack of callers, not at untrusted contracts that the call has already asked, and has_stepped_aside misses a wait behind a stranger's long call in the owner's router, which he also ends when it suits him. Checking the contracts asked would not be enough: with a router that asks nobody, he parks 20 bids and cancels 19 after the deadline (scratch/cancelvar.py in the checkout, run once on each binary, with the same results).

**Fix.** Under rules 6 [a callable contract never locks, and a callee is told the present](../callees-that-never-lock.md). No caller is trusted.

**Test.** [`contracts/stranger_chooses_a_bid_after_the_deadline`](../../tests/regression/cases/contracts/stranger_chooses_a_bid_after_the_deadline.py).
