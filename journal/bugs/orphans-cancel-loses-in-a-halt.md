# F1223: in a halt, followers' cancels reached no producer

**Found by** an independent, model-run test of the follower tree.

**How it showed.** Four producers fed twelve followers, and three producers died. Four of six cancels stayed on their followers for the whole halt, and the payments were then made.

**Cause.** A way up was a spare's place, which carries the right to be fed. So the last producer gave only as many as it could feed.

**Fix.** A way up is now a guest's place, with no such right and a bound of its own. A guest is dismissed once it is fed elsewhere, or a heartbeat after its host gets blocks again.

**Test.** `known-bugs/run peers/orphans_cancel_loses_in_a_halt`, and `crates/sim/tests/cluster/halts.rs`.

**Cost, and what is left.** In a halt a node reads from up to 64 more followers at the pace of one that has a place. Any beyond those must find another node.

**Still open.** The case still fails in some runs. A producer names only two others to its followers, so some never hear of the survivor. Naming them all, and keeping 16 addresses for a halt,
made it pass in 4 of 4 runs (commit c68f6d22). That is reverted: with it a simulated follower of 60 producers, 40 of them faulty, took 2.6 s for an old block, where 2 s are allowed. Why is not traced.
