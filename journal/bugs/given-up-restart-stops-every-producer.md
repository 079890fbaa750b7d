# F1922: given up restart stops every producer

**Found by** an independent, model-run test of the fixes of restores and restarts.

**How it showed.** One follower that still holds a given-up emergency restart stops every producer of a sound chain.
Three of five producers restart the chain, and later lose their disks. Their only backup is from before the
restart, so they move `restarts` aside, restore it and give the rest up with --ignore-followers. A fourth key
has turned up, so this time they remove the fifth by an ordinary change. Then somebody's follower, which was
off meanwhile, starts again. It shows the old restart, and each producer that it reaches stops with status 78.
With --control that follower's `data` and `restarts` are deleted first.

**Cause.** replica/src/replica/succession.rs, `take_handovers` halts on `is_overruled_by` before it asks `believes`, even while the node makes blocks of that epoch final.

**Fix.** Such a restart goes through the same test of belief as any handover. It is also ignored while the chain moves, and by a producer that has a block of the change's epoch, unless a producer shows it. The pledges say that this epoch never began, so they are of another branch.

**Test.** [`recovery/given_up_restart_stops_every_producer`](../../tests/regression/cases/recovery/given_up_restart_stops_every_producer.py).
