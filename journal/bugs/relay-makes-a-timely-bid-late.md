# F1882: a relayed call makes a timely bid late

**Found by** an independent, model-run test of the fixes of waiting calls.

**How it showed.** A bid kept its place during a trusted token's upgrade. A stranger called the auction through another contract, and the bid was told that it was held only then.

**Cause.** A relayed call [passes a line](relayed-call-passes-a-line.md), and every call that had waited for a callee took the time of the latest landing.

**Fix.** Only a call that [has left its line](../blocked-calls.md) takes a later time.

**Test.** `calls::order` in the ledger, and the case `contracts/relay_makes_a_timely_bid_late`.
