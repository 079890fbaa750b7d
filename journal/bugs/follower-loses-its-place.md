# F144: follower loses its place

An independent, model-run test of the clients and the network found it.

**How it showed.** A transfer that a cut-off follower had acknowledged never reached a block, because a newcomer had taken that follower's place.

**Cause.** Nodes took transactions only from followers with a place, and places are few.

**Fix.** A follower that has met only full nodes for 10 s asks one for a *visit*, and hands its pool over as it would at a stop. More places would only have moved the limit. Forwarding would not do either: a follower without blocks never learns
that a transaction has landed, and one that has restarted is not ready to forward.

**Tests.** `what_a_follower_acknowledged_reaches_a_block_though_it_never_gets_a_place_again` in `crates/sim/tests/cluster/halts.rs`, and `tests/regression/run F144`.

**Cost.** A node reads from up to two more followers, for 30 s each. A pool that its link cannot carry in that time is begun again at the next visit.
