# F311: one clock that gains takes the chain ahead

**Found by** an independent, model-run review of the tests that fixes had changed.

**How it showed.** With three producers, one down and the chain already 6 s ahead, a clock that was an hour fast and gained 10% took the chain 60 s further in ten minutes.
It was shown on the clocks' code alone, and not on a network.

**Cause.** The fix of F150 takes its pace from a clock that is in doubt. A clock that stayed near the chain could do the same since the fix of F60.

**Fix.** While a producer follows a clock that no majority bears out, its time runs no faster than its own steady clock, in whole slots.

**Test.** `a_lone_clock_that_gains_takes_the_chain_no_further_ahead` in `crates/replica/src/replica/clocks.rs`.

**Cost.** If the slow clock of a bare majority loses more time, on its steady clock too, blocks are dated early by that loss, or come at half their rate.
