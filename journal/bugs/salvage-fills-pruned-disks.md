# F347: salvage fills the disks of producers that had pruned

**Found by** an independent, model-run test of the changes to history.

**How it showed.** Three producers of four had pruned under 0.1.0 on small disks, and one node had kept 400 MB. Within 30 s of the upgrade the three exited on a full disk, and again at each start.

**Cause.** The salvage that mends F28 wrote old blocks with no regard for room.

**Fix.** It stops while under 512 MiB are free, says so, and tries again later.

**Tests.** `crates/sim/tests/cluster/salvage.rs`, and `tests/regression/run F347`.

**Cost.** On such disks the old blocks stay with the one node that has them, and `lacking_segments` [stays above 0](gate-opens-during-salvage.md).
