# F2234: short restore goes by later producers

**Found by** an independent, model-run test of the fixes of backups and of the console.

**How it showed.** A restore that ends before a gap goes by the producers from after it.

The bucket is away while a segment is lost and node0 leaves the chain. The backup is crossing that gap when
all disks are lost. `restore --partial` rightly ends before the gap, where node0 and node1 are the producers
and both are needed. But it says that node1 alone is, and gives node0 no history. With --control node0 does
not leave.

**Cause.** archive/src/backup/restore.rs `Restore::plan` takes `setup.among(latest)` from the latest committees of any source before `choose_base` has cut the tip back. A restore that ends before a gap so names producers and a quorum from after it (one, where two are needed), and gives a producer who left later no history ("Wrote 0 segments"). It should drop the committees after the tip.

**Fix.** The committees are chosen after the tip, from the sources that reach it, and end at its epoch. Those of the home's own data stay, since a node is never taken back.

**Test.** [`backup/short_restore_goes_by_later_producers`](../../tests/regression/cases/backup/short_restore_goes_by_later_producers.py).
