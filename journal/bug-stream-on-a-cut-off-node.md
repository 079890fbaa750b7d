# F80: stream on a cut-off node

An independent, model-run test of the API, the clients and the commands found it.

**How it shows.** A stream at a cut-off node never ends, and misses deposits in silence.

**Cause, as far as known.** `crates/node/src/history/mod.rs` does not end a stream when the node stops being current.

**Test.** `known-bugs/cases/api/stream_stays_on_cut_off_node.py`, which `known-bugs/run F80` runs.

It is open, as there has been no time to try a fix.
