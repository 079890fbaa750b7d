# F195: damage is found under the simulator's last load

**Found by** a sweep of the simulator, in seed 148346.

**How it showed.** The check of `Throughput` failed, since a node answered "not ready" after all faults had been repaired.

**Cause.** The checker was wrong. The trace has:

| At, ms | Node 2 |
| --- | --- |
| 43,608 | a byte of `state-00000002.pack` is spoilt |
| 43,909 | all faults are repaired, but no repair touches a spoilt byte |
| 45,656 | the last load makes it read that chunk, and it stops |
| 46,209 | it is restarted, and finds its checkpoints unusable |
| 46,800 | it has fetched a final state, and is ready |

A node that meets damage to its state must stop, and must take nothing until it has caught up. It did both, and was back 0.6 s after its restart.
So the load was measured during a fault, where the check is about the time after all of them.

**Fix.** A load that fails is repeated if, and only if, damage stopped a producer, or a node on the load's way up to one, during it. The `Halt` checker has by then made sure that this node's disk was spoilt.
All that was acknowledged must first be final, and every node current. The same node then gets the same load with the same limits, at most once more for each
such node. So every run that reaches the check still has to pass it. Passing over damaged nodes would have been shorter, but would never measure one that has mended itself.

**Test.** `the_load_is_repeated_if_damage_stops_its_node` and `damage_that_stops_an_unrelated_follower_excuses_no_late_load` in `crates/sim/src/faults/lines.rs`.
With the fix the seed still met the damage at 45,656 ms, and passed. Its draws have moved since, so `tests/regression/run F195` no longer shows it.

**Cost.** None.
