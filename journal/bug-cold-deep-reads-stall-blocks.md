# F140: cold deep reads stall blocks

An independent, model-run test of the core found it.

**How it shows.** 600 short calls that read crafted deep keys, for about 10 coins in all, stop the chain for over a minute.

**Cause, as far as known.** Effort in `crates/ledger/src/costs.rs` counts a deep branch as 300 ns, and one that is not cached takes 5,000.

**Test.** `known-bugs/cases/core/deep_reads_stall_blocks.py`, which `known-bugs/run F140` runs.

It is open, as there has been no time to try a fix.
