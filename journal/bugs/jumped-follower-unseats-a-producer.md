# F2350: a follower that has jumped unseats a producer

**Found by** an independent, model-run test of nodes from lost branches.

**How it showed.** As [F2225](follower-unseats-a-rebuilt-producer.md), but the follower of the lost branch had joined by a state sync. The rebuilt producer believed its change in a halt, and three of four producers made no block final.

**Cause.** The follower has no hash at the height of the producer's final block, so it finds no conflict.

**Open.** Withholding handovers whenever no comparison can be made would strand a producer that slept while its colleagues were replaced.

**In the end.** Ended by [timelines](../timelines.md). A lost branch is now another timeline, whose nodes do not link and whose certificates do not count.

**Test.** [`recovery/jumped_follower_unseats_a_producer`](../../tests/regression/cases/recovery/jumped_follower_unseats_a_producer.py).
