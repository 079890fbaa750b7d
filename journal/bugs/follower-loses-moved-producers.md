# F64: a follower was stranded once the producers had moved

**Found by** an independent, model-run test of backup, restore, upgrade, audit and alerts.

**How it showed.** Four producers moved one at a time, and a follower that had all four as seeds dialled their old addresses for ever.

**Cause.** A follower kept addresses that it learned only to make up four seeds, and learned them only when it was given a place.

**Fix.** It keeps four beside its seeds, and its upstream names each node that it newly reaches.

**Test.** `a_follower_with_many_seeds_learns_of_producers_that_turn_up_elsewhere` in `sim/tests/cluster/followers.rs` fails without that. The script passes.

**Left.** The addresses are not saved, so a follower that restarts needs one seed that is still right.
