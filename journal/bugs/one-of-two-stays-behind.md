# F66: one of two stays behind

**Found by** a sweep of the simulator.

**How it showed.** In seed 106574, of two producers, one stayed at final block 1 for ever.

**Cause.** By its log, that of F59: the node wanted an old block's hash before it jumped.

**Fix and cost.** Those of F59.

**Test.** The directed tests of F59. `tests/regression/run F66` runs the seed, which passes, but changes to the replica have moved its draws, so that proves little.
