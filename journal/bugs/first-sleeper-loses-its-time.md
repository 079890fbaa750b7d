# F2306: the first call to sleep for a callee loses its time

**Found by** an independent, model-run test of deadlines and late copies.

**How it showed.** A timely bid waited in the owner's wallet, and then for the auction's upgrade. It was told that it was late, though nothing had passed it.

**Cause.** The fix of [F2237](own-wallets-bid-is-late.md) began its record of the calls that had passed at the present time.

**Fix.** [That rule is deleted](../blocked-calls.md#a-callee-of-the-same-deployer). A callee that each caller on the way trusts is told the call's own time.

**Cost.** [Such a call can follow a later one](own-wallets-bid-follows-the-settlement.md).

**Test.** [`contracts/first_sleeper_loses_its_time`](../../tests/regression/cases/contracts/first_sleeper_loses_its_time.py).
