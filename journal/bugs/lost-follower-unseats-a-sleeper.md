# F2351: a follower of a lost branch unseats a sleeper

**Found by** an independent, model-run test of nodes from lost branches.

**How it showed.** A producer was off since before the backup from which the others went on. In a halt it met a follower of the lost branch, and believed its change. It then said that it votes, but its votes did not count.

**Cause.** Its last final block is on both branches, so no comparison finds a conflict. The same holds for an empty disk.

**Open.** Such a producer cannot tell the branches apart until it hears a colleague. It would have to give a believed change up again then.

**In the end.** Ended by [timelines](../timelines.md). A lost branch is now another timeline, whose nodes do not link and whose certificates do not count.

**Test.** [`recovery/lost_follower_unseats_a_sleeper`](../../tests/regression/cases/recovery/lost_follower_unseats_a_sleeper.py).
