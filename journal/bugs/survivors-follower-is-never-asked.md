# F1221: a restore missed the follower of a surviving producer

**Found by** an independent, model-run test of the follower tree.

**How it showed.** A follower's one seed was a producer that had kept an older disk. The restored producers dropped a final payment that the follower held.

**Cause.** A follower that held a way up never asked there again, and a node told only those that it fed where the others were.

**Fix.** The survivor names the producers that seek the chain on every link: see [the search for followers](../finding-followers.md).

**Test.** `tests/regression/run recovery/survivors_follower_is_never_asked`, and `crates/sim/tests/cluster/seekers.rs`.

**Cost, and what is left.** One small message for each link and heartbeat during a restore. The survivor and the follower must both be later than 0.4.0.
