# F1223: in a halt, followers' cancels reached no producer

**Found by** an independent, model-run test of the follower tree.

**How it showed.** Four producers fed twelve followers, and three producers died. Four of six cancels stayed on their followers for the whole halt, and the payments were then made.

**Cause.** A way up was a spare's place, which carries the right to be fed. So the last producer gave only as many as it could feed.

**Fix.** A way up is now a guest's place, with no such right and a bound of its own. A guest is dismissed once it is fed elsewhere, or a heartbeat after its host gets blocks again.

**Test.** `tests/regression/run network/orphans_cancel_loses_in_a_halt`, and `crates/sim/tests/cluster/halts.rs`.

**Cost, and what is left.** In a halt a node reads from up to 64 more followers at the pace of one that has a place. For those beyond, see [F1631](full-host-names-no-guest.md).

**That was not enough.** A producer names only two others to its followers, so some never heard of the survivor. Naming them all, and keeping 16 addresses (commit c68f6d22), was reverted:
it changed the walk, and a simulated follower of 60 producers took 2.6 s for an old block, where 2 s are allowed. It would also have missed the survivor among more than 16.

**Second fix.** Every follower's transport already had all the producers' signed addresses, but the replica read them only at a start. It now hears of each change. A follower that has transactions and no way up dials them all in each turn.
