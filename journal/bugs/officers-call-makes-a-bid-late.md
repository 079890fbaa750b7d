# F2042: an officer's call makes a bid late

**Found by** an independent, model-run test of waiting calls and approvals.

**How it showed.** A bid kept its place during a trusted callee's upgrade. A call of the board passed it, and the bid was told that it was held only then.

**Cause.** That of [F1882](relay-makes-a-timely-bid-late.md): every call that had waited for a callee took the time of the latest landing.

**Fix.** Only a call that has left its line takes a later time.

**Test.** The case `contracts/officers_call_makes_a_bid_late`.
