# F213: a keeper's answer outlives a restart

An independent, model-run test of cancels under faults suspected it from the code, and the simulator showed it.

**How it showed.** A keeper's answer to a request from before a node's restart acknowledged another call, which no second node held.

**Cause.** Every run numbered its requests from 1.

**Fix.** Each run begins at a random number.

**Test.** `a_keepers_answer_from_before_a_restart_acknowledges_nothing` in `crates/sim/tests/cluster/admission/custody.rs`.

**Cost.** None.
