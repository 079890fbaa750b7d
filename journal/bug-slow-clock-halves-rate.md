# F150: one slow clock halves the rate

**Found by** an independent, model-run test of clients' records under faults.

**How it showed.** With three of four producers up and one clock 90 s slow, a restart of 35 s left a block in every other slot, and the right clocks were blamed.

**Cause.** The fix of F60 passes over a slow clock only for one that is near the chain's time. A node that has just started takes the last block for new, so the right clocks look ahead.

**Fix.** It also follows a clock that more than a minority has reached, which no minority can move forward. Following one that is no later than its own was tried too, and stopped blocks (F189).
Without a least count of two, a producer of two followed the other's fast clock, which a unit test caught.

**Test.** `nor_after_a_restart_that_took_half_of_its_error` in `crates/sim/tests/cluster/health.rs`, and `known-bugs/run F150`.

**Cost, and what is left.** None. In a bare majority of an odd number, a restart still halves the rate for a while. What the slow producer sees
is just what a right clock sees when the chain has run ahead and the others are fast, and there it must not follow them.
