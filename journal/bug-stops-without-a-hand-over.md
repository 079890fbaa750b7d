# F56: stops without a hand-over

An independent, model-run test of edge cases found it.

**How it shows.** SIGTERM during the replay exits 0 with no hand-over and no warning. SIGHUP kills a node likewise.

**Cause, as far as known.** `crates/node/src/runtime/mod.rs` does not hand over during the replay, and `process.rs` does not handle SIGHUP.

**Test.** `known-bugs/cases/edges/stop_during_replay.py`, `known-bugs/cases/edges/hangup_kills_node.py`, which `known-bugs/run F56` runs.

It is open, as there has been no time to try a fix.
