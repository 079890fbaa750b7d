# F2303: a late call passes a bid through the owner's wallet

**Found by** reading the fix of [F2237](own-wallets-bid-is-late.md).

**How it showed.** Timely bids through a contract of the auction's owner waited for the auction's upgrade. A direct call from after the deadline ran first, and the bids were told its time.

**Cause.** The bids sleep in the wallet's line, and nothing orders that against the auction's. Under rules 4 they waited in the auction's line, which let later calls to the wallet pass them ([F1217](settlement-passes-a-timely-bid.md)).

**Fix.** A callee that each caller on the way trusts is told the call's own time.

**Cost.** The late call still runs first. If it is a settlement, [the bids follow it](own-wallets-bid-follows-the-settlement.md). A place in both lines is [the design that was undone](../blocked-calls.md).

**Test.** The case `contracts/late_call_passes_own_wallets_bid`.
