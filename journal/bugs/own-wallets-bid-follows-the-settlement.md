# F2304: a bid through the owner's wallet follows the settlement

**Found by** an independent, model-run test of deadlines and late copies.

**How it showed.** A timely bid waited in a contract of the auction's deployer. A direct call from after the deadline landed in the auction, which was then told the bid's earlier time.

**Cause.** Nothing orders a call in the wallet's line against the auction's. As found, it took a cancelled upgrade and a record of the auction's latest time that began at zero. That record [was deleted](../blocked-calls.md#a-callee-of-the-same-deployer), and now any wait in a trusted contract does it, as under rules 4. The case is shortened to match.

**Fix.** Under rules 6 [a callable contract never locks, and a callee is told the present](../callees-that-never-lock.md). So no callee is told a time before that of an earlier call.

**Test.** [`contracts/own_wallets_bid_follows_the_settlement`](../../tests/regression/cases/contracts/own_wallets_bid_follows_the_settlement.py).
