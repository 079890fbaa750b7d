# F1228: in a halt, a follower could not find a node with room

**Found by** an independent, model-run test of the follower tree.

**How it showed.** The fifth of five followers answered 503 for a whole halt.

**Cause.** The live producers' places were taken, and a full node names only those that it feeds, which in a halt is nobody.

**Fix.** That of [F1223](orphans-cancel-loses-in-a-halt.md): the producer takes it as a guest.

**Test.** `tests/regression/run network/deep_follower_is_shut_out_of_a_halt`.

**Cost, and what is left.** As for F1223. A node that has 64 guests does not name them to the next.
