# F311: one clock that gains takes the chain ahead

**Found by** an independent, model-run review of the tests that fixes had changed.

**How it showed.** With three producers, one down and the chain already 6 s ahead, a clock that was an hour fast and gained 10% took the chain 60 s further in ten minutes.
It was shown on the clocks' code alone, and not on a network.

**Cause.** The fix of F150 takes its pace from a clock that is in doubt. A clock that stayed near the chain could do the same since the fix of F60.

**An attempt that was undone.** While a producer followed a clock that no majority bears out, its time ran no faster than its own steady clock. But each began that bound
at another moment, so one slow clock could halve the rate ([F341](slow-clock-splits-the-time.md)) or stop blocks ([F342](slow-clock-catches-up-and-stalls.md)). Those need one wrong clock, and this bug
needs a majority to have been wrong first, so it is the lesser. A producer cannot tell a slow clock of its own from a chain that is ahead, and any bound that is its own splits the time.

**What was done.** The chain can still go ahead, but the status says that its time is in doubt: see [time-in-doubt.md](../time-in-doubt.md).

**Test.** `a_lone_clock_that_gains_takes_the_chain_further_ahead_only_with_its_time_in_doubt` in `crates/replica/src/replica/clocks.rs` demands that at every step.
