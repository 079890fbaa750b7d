# F1264: no new backup begins in an emptied folder

**Found by** an independent, model-run test of backups.

**How it showed.** The node refused the folder as not empty, for a parcel that it had just put there.

**Cause.** A parcel is put before the manifest is looked for.

**Fix.** No parcel, state or list is put into a folder that has no `manifests`. The advice also says to empty the folder, since a put may cross a slow deletion.

**Test.** `tests/regression/run backup/emptied_folder_never_begins_again`.

**Cost, and what is left.** [F2131](emptied-bucket-is-never-filled-again.md) covers buckets.
