# F2305: a token's upgrade makes a routed bid late

**Found by** an independent, model-run test of deadlines and late copies.

**How it showed.** One owner had a router, an auction and a token. A timely bid waited for the token's upgrade, and the auction was told the present. Rules 4 told it the bid's time.

**Cause.** The fix of [F2237](own-wallets-bid-is-late.md) kept a call's time only for the contract that had been upgraded.

**Fix.** [That rule is deleted](../blocked-calls.md#a-callee-of-the-same-deployer). A callee that each caller on the way trusts is told the call's own time.

**Cost.** [Such a call can follow a later one](own-wallets-bid-follows-the-settlement.md).

**Test.** [`contracts/tokens_upgrade_makes_a_routed_bid_late`](../../tests/regression/cases/contracts/tokens_upgrade_makes_a_routed_bid_late.py).
