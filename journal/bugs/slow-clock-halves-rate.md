# F150: one slow clock halves the rate

**Found by** an independent, model-run test of clients' records under faults.

**How it showed.** With three of four producers up and one clock 90 s slow, a restart of 35 s left a block in every other slot, and the right clocks were blamed.

**Cause.** The fix of F60 passes over a slow clock only for one that is near the chain's time. A node that has just started takes the last block for new, so the right clocks look ahead.

**Fix.** It also follows a clock that more than a minority has reached, which no minority can move forward. Following one that is no later than its own was tried too, and stopped blocks (F189).
Without a least count of two, a producer of two followed the other's fast clock, which a unit test caught.

That left a bare majority of an odd number at half its rate. What the slow producer sees there is just what a right clock sees when the chain has run
ahead and the others are fast, so it must not take their time. It can take their pace: the producers now keep the next clock, less as many whole
slots as bring it back to the chain's time. Whole slots keep all of them in step, however long a block took to reach each. No voting rule changed.

Two other designs were not built. Saving the last correction on disk does nothing for a clock that goes wrong during the outage. Running on from each
block at full speed loses that block's delay every time.

**Test.** `nor_after_a_restart_that_took_half_of_its_error` in `crates/sim/tests/cluster/health.rs`, which demands 19 blocks in 20 slots of three, four, five and seven producers
and fails without the fix, and `tests/regression/run F150`. A slow clock among 31 of 60 has a test in `crates/sim/tests/sim/sixty.rs`, which passed before too, since 60 is even.

**Cost, and what is left.** In that odd majority blocks stay dated early by the length of the outage, until the clock is mended or one more producer is back. A chain that
has run ahead stays so for as long as a bare majority has one right clock and the rest fast ones, where it used to come back at half speed. A clock in doubt can
move the time once by under three quarters of a slot, so the unit test of a lone fast clock demands that range and no longer the last block's very time.

**Since then.** The status says that the time is in doubt while blocks are dated early: see [time-in-doubt.md](../time-in-doubt.md).

**Still open.** In 0.4.0 a case passed only because it accepted an early time that came with a warning. Its strict check is back, and is expected to fail.
