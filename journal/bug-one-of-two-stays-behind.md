# F66: one of two stays behind

A sweep of the simulator found it.

**How it shows.** Seed 106574, the one failure among seeds 100,000 to 149,999: of two producers, one stays at final block 1 for ever.

**Cause, as far as known.** By its log, the same as F59: the node wants an old block's hash before it jumps.

**Test.** `known-bugs/run F66` runs seed 106574. It passes, but changes to the replica have moved its draws, so that proves little.

It is open, as there has been no time to try a fix.
