# F282: a follower called hung producers healthy

**Found by** an independent, model-run test of the fixes to the node.

**How it showed.** Two of four disks hung. A follower said both that the chain had stopped and that one more producer may fail.

**Cause.** A follower judges producers by blocks alone, and withheld its view only while it was not current. Producers with hung disks still give their word, so it stayed current.

**Fix.** It also withholds its view once it has had no block for a window.

**Cost.** None.

**Tests.** `a_follower_names_no_margin_while_hung_disks_have_stopped_the_chain` in `crates/sim/tests/cluster/health.rs`, and `tests/regression/run F282`.
