# F188: only a liar had the state

**Found by** a sweep of the simulator, in seed 104885.

**How it showed.** A producer began to fetch a state from a liar, and waited for ever. The honest producers had made no checkpoint yet, and had every block that it lacked.

**Cause.** A stalled sync could only turn to another state, and blocks are shut out meanwhile. My first guess, that the liar never counted as refusing, was wrong: the node asked for another state twice a second.

**Fix.** A stalled sync is given up if no peer offers a state and one offers the next block.

**Test.** `a_state_that_only_a_liar_has_is_given_up_for_the_others_blocks` in `crates/sim/tests/cluster/catch_up.rs`. The seed passes. It has not been shown on real nodes.

**Cost.** None.
