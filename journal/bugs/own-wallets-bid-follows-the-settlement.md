# F2304: a bid through the owner's wallet follows the settlement

**Found by** an independent, model-run test of deadlines and late copies.

**How it showed.** A timely bid waited in a contract of the auction's deployer. A direct call from after the deadline landed in the auction, which was then told the bid's earlier time.

**Cause.** Nothing orders a call in the wallet's line against the auction's. As found, it took a cancelled upgrade and a record of the auction's latest time that began at zero. That record [was deleted](../blocked-calls.md#a-callee-of-the-same-deployer), and now any wait in a trusted contract does it, as under rules 4. The case is shortened to match.

**Open.** Once the later call has landed, the bid must be told a late time or one that goes back. The first made timely bids late in three ways, so rules 5 keep the second. A contract can refuse bids once it is settled.

**Test.** [`contracts/own_wallets_bid_follows_the_settlement`](../../tests/regression/cases/contracts/own_wallets_bid_follows_the_settlement.py), which is expected to fail.
