# F2224: idle newcomer stops restored producers

**Found by** an independent, model-run test of the fixes of restores, restarts and stalls.

**How it showed.** A newcomer whose seat a restore has lost stops the restored producers at their next short stall.

Four producers seat a fifth. Three lose their disks, go on from an earlier backup, and make new blocks
final. The newcomer comes back while the chain runs, so nobody shows it a final block, and it stays linked.
Then one producer is restarted. The other two stand still meanwhile, believe the newcomer's change, and stop
with status 78. With --control the newcomer comes back only during that stall, and is the one that stops.

**Cause.** replica/links.rs shows a non-producer the final block only when the link opens, and only if the chain stands still then. A newcomer of the lost branch that returns while the chain runs is never shown it, and stays linked. At the next stall (one producer restarts) replica/succession.rs `believes` takes its change by `has_seat`, before `has_gone_back` is looked at. The sound producers save the change, meet the newcomer as a producer and exit with 78. Restarting them without the newcomer does not help. Fix: show the final block on every link, or before any handover is believed.

**Fix.** None has been tried yet.

**Test.** [`branching/idle_newcomer_stops_restored_producers`](../../known-bugs/cases/branching/idle_newcomer_stops_restored_producers.py), which is expected to fail.
