# F67: inodes run out

An independent, model-run test of edge cases found it.

**How it shows.** A producer runs out of inodes with no warning, and lowering `keep_blocks` does not help.

**Cause, as far as known.** Every 64 blocks leave two files for good, and `crates/node/src/runtime/room.rs` watches only bytes.

**Test.** `known-bugs/cases/edges/inodes_run_out.py`, which `known-bugs/run F67` runs.

It is open, as there has been no time to try a fix.
