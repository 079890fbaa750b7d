# F1223: in a halt, followers' cancels reached no producer

**Found by** an independent, model-run test of the follower tree.

**How it showed.** Four producers fed twelve followers, and three producers died. Four of six cancels stayed on their followers for the whole halt, and the payments were then made.

**Cause.** A way up was a spare's place, which carries the right to be fed. So the last producer gave only as many as it could feed. Fixing that alone still left two cancels behind: a producer named only two others to its followers, so a third of them had never heard of the survivor.

**Fix.** A way up is now a guest's place, with no such right and a bound of its own. A guest is dismissed once it is fed elsewhere, or a heartbeat after its host gets blocks again. An upstream also names its other producers, and a follower keeps 16 such addresses for a halt.

**Test.** `known-bugs/run peers/orphans_cancel_loses_in_a_halt`, and `crates/sim/tests/cluster/halts.rs`.

**Cost, and what is left.** In a halt a node reads from up to 64 more followers at the pace of one that has a place. Any beyond those must find another node. A follower dials up to 16 addresses beside its seeds in each turn of a halt, where it dialled 4. In a larger committee the survivor may be none of them.
