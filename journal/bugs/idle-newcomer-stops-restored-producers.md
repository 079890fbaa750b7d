# F2224: idle newcomer stops restored producers

**Found by** an independent, model-run test of the fixes of restores, restarts and stalls.

**How it showed.** A newcomer whose seat a restore has lost stops the restored producers at their next short stall.

Four producers seat a fifth. Three lose their disks, go on from an earlier backup, and make new blocks
final. The newcomer comes back while the chain runs, so nobody shows it a final block, and it stays linked.
Then one producer is restarted. The other two stand still meanwhile, believe the newcomer's change, and stop
with status 78. With --control the newcomer comes back only during that stall, and is the one that stops.

**Cause.** replica/links.rs shows a non-producer the final block only when the link opens, and only if the chain stands still then. A newcomer of the lost branch that returns while the chain runs is never shown it, and stays linked. At the next stall (one producer restarts) replica/succession.rs `believes` takes its change by `has_seat`, before `has_gone_back` is looked at. The sound producers save the change, meet the newcomer as a producer and exit with 78. Restarting them without the newcomer does not help.

**Fix.** A producer shows its final block on every link that opens, whether or not the chain stands still.

That alone would have undone the fix of F1234. A node whose last change an emergency restart has dropped checks the block against the wrong committee, and would end the link before it is shown the restart.
So a node passes over a final block that fails its check, if it knows of no final block in that epoch yet.

**Cost.** A follower checks one more certificate for each link to a producer.

**Test.** [`recovery/jumped_newcomer_stops_restored_producers`](../../tests/regression/cases/recovery/jumped_newcomer_stops_restored_producers.py).
