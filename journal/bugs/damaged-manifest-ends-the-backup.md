# F1262: a damaged manifest ends the backup

**Found by** an independent, model-run test of backups.

**How it showed.** After one bit of the last manifest had flipped, the node sent no further block.

**Cause.** No earlier manifest was tried.

**Fix.** The node goes by the last sound manifest, and numbers its next one after the damaged one.

**Test.** `tests/regression/run backup/damaged_manifest_ends_the_backup`.

**Cost, and what is left.** Only 32 earlier manifests are tried. A flip that turns the version into another number passes for a later release, and is refused.
