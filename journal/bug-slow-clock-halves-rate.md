# F150: one slow clock halves the rate

An independent, model-run test of clients' records under faults found it.

**How it shows.** With a bare majority and one slow clock, a restart can halve the rate of blocks for a long time, and the right clocks are blamed.

**Cause, as far as known.** `crates/replica/src/replica/clocks.rs` dates the last block from when this run first saw it.

**Test.** `known-bugs/cases/record/slow_clock_halves_rate.py`, which `known-bugs/run F150` runs.

It is open, as there has been no time to try a fix.
