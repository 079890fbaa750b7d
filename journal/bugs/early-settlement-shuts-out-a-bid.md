# F1883: an early settlement shuts out a timely bid

**Found by** an independent, model-run test of the fixes of waiting calls.

**How it showed.** A relayed settlement waited in a callable auction's line during its upgrade. It then ran with the present time, ahead of a timely bid.

**Cause.** A callee is told the present time, while the direct calls in its line keep their earlier ones.

**Fix.** None yet. Telling the callee when its caller was held would let a relay choose a bid after the deadline and have it count as timely, which is worse. The relayed call would have to wait for the callee's earlier calls, which has the difficulty of [F1721](relayed-call-passes-a-line.md).

**Test.** The case `lines/early_settlement_shuts_out_a_bid`, which is expected to fail.
