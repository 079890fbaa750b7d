# F2237: own wallets bid is late

**Found by** an independent, model-run test of the second fixes of order and of marks.

**How it showed.** A bid that waits for an auction's upgrade is late only if it came through the owner's own contract.

A bid comes in time through a wallet of the auction's deployer, while an upgrade has locked the auction. The
wallet trusts the auction, so the bid sleeps in the wallet's line, and the auction's line stays empty. When
the lock ends after the deadline, the auction is told the present time. With --control the wallet is a
stranger's, so the bid waits in the auction's line and keeps its time.

**Cause.** crates/ledger/src/world/lines/order.rs `callee_time` looks only at the callee's own lanes. A call whose contract trusts the locked callee sleeps in its own line (blocked.rs `wait_for`, `stays`), so the callee's line is empty when it runs and the callee is told the present. Through a stranger's contract the same bid keeps its time.

**Fix.** A callee that each caller on the way trusts is told the call's own time, as under rules 4. A first fix, which gave it the time of the latest call that had passed it, [was deleted](../blocked-calls.md#a-callee-of-the-same-deployer).

**Cost.** A deployer's own contract can choose a bid late, and [bring it after a later call](own-wallets-bid-follows-the-settlement.md).

**Test.** [`contracts/own_wallets_bid_is_late`](../../tests/regression/cases/contracts/own_wallets_bid_is_late.py), and `calls::order` in the ledger.
