# F2063: a backup without a sound manifest is not carried on

**Found by** reading the code.

**How it showed.** A continuous backup took no more blocks once all its manifests were damaged.

**Cause.** The node needed a manifest to begin from.

**Fix.** It begins from one that promises every block up to the last that the parcels prove, and names none. The usual checks then hold the node to that branch, send the blocks again, and keep the old parcels until that is done. Beginning from an empty manifest would have let a restore end short meanwhile.

**Cost.** All blocks are sent again, and the backup promises nothing until then.

**Test.** [`backup/all_manifests_damaged_end_the_backup`](../../tests/regression/cases/backup/all_manifests_damaged_end_the_backup.py).
