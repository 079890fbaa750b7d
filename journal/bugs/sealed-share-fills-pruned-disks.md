# F401: a share of salvaged blocks filled the disks of producers that had pruned

**Found by** an independent, model-run test of history, backups and restores.

**How it showed.** Two producers with small disks duly refused to salvage. A third had room, and so the segments got seals. The two then fetched their pieces, exited on a full disk, and did so again at each start.

**Cause.** The fix of [F347](salvage-fills-pruned-disks.md) looked for room only in a salvage.

**Fix.** With under 256 MiB free a node asks for no stripe of a segment, unless it mends a file or lets the log be cut. It says so, and counts the segment as lacking. It still asks for seals, since only a failure at that finds out what is forgone.

**Cost.** A wiped producer with so little room gets no share back, however small.

**Tests.** `crates/sim/tests/cluster/salvage.rs`, and `tests/regression/run F401`.
