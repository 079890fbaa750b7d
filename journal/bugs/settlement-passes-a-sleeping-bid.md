# F2456: settlement passes a sleeping bid

**Found by** an independent, model-run test of deadlines and late copies.

**How it showed.** A stranger's settlement passes a timely bid that waits for the auction's upgrade in its owner's wallet.

The auction does all that the manual asks: it judges by `held_ms`, and refuses bids once it is settled.
Under rules 4 the bid waits in the auction's line, ahead of the settlement, and counts. Under rules 5 it
sleeps in the wallet's, and the auction's line runs first. With --control the wallet is a stranger's.

**Cause.** scheduler/blocked.rs wait_for and wake: a trusted call sleeps in its wallet's line, and the auction's own line runs first when the upgrade ends.

**Fix.** Under rules 6 [a callable contract never locks, and a callee is told the present](../callees-that-never-lock.md). So no bid waits for the auction in a wallet. Rules 5 keep the fault.

**Test.** [`contracts/settlement_passes_a_sleeping_bid`](../../tests/regression/cases/contracts/settlement_passes_a_sleeping_bid.py).
