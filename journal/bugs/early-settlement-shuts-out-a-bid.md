# F1883: an early settlement shuts out a timely bid

**Found by** an independent, model-run test of the fixes of waiting calls.

**How it showed.** A relayed settlement waited in a callable auction's line during its upgrade. It then ran with the present time, ahead of a timely bid.

**Cause.** A callee is told the present time, while the direct calls in its line keep their earlier ones.

**Fix.** A callee is told the time of [the first call that waits for it](../blocked-calls.md), unless the call itself came later. Telling it when its caller was held would let any relay choose a bid after the deadline.

**Test.** `calls::order` in the ledger, and the case `contracts/early_settlement_shuts_out_a_bid`.
