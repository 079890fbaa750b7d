# F189: a slow clock stops a bare majority of five

**Found by** an independent, model-run test of the ledger and clients' records.

**How it showed.** With three of five producers up, a restart of the one with a slow clock left no block for 85 s.

**Cause.** The fix of F150 let a producer follow any clock that was no later than its own. The right ones then kept one time, and the slow one another.

**Fix.** That part is undone.

**Test.** `nor_after_a_restart_that_took_half_of_its_error` in `crates/sim/tests/cluster/health.rs`. `tests/regression/cases/consensus/slow_clock_of_five.py` counted none in 60 slots, and 30 after this.

**Cost.** A bare majority of an odd number was back at half its rate, until [the rest of F150](slow-clock-halves-rate.md) was fixed.
