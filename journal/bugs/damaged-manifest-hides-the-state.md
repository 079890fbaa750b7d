# F1263: a damaged manifest hides the state

**Found by** an independent, model-run test of backups.

**How it showed.** On a chain with given-up blocks, `restore --partial` succeeded at block 0.

**Cause.** No earlier manifest was tried, and without one no state is read.

**Fix.** Readers go by the last sound manifest and the parcels beyond it. They name the damaged one, and `restore` needs `--partial`, since it may have promised more.

**Test.** `tests/regression/run backup/damaged_manifest_hides_the_state`.

**Cost, and what is left.** With no sound manifest at all, no state is read.
