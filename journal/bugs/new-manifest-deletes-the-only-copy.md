# F2134: a new manifest deletes the only copy of old blocks

**Found by** reading the fix of F2063, which caused it. No release had it.

**How it showed.** A node that had lost a segment went on with a backup whose manifests were damaged. Half a minute later the old parcels were gone.

**Cause.** A parcel outside the manifest was deleted once the manifest promised its blocks. The manifest that stands in for damaged ones promises blocks that it does not name.

**Fix.** Such objects are deleted only while the last check has found the backup whole.

**Test.** [`backup/new_manifest_deletes_the_only_copy`](../../tests/regression/cases/backup/new_manifest_deletes_the_only_copy.py).

**Cost, and what is left.** They take up room for as long as the backup is damaged.
