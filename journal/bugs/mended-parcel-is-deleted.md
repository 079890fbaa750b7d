# F2371: mended parcel is deleted

**Found by** an independent, model-run test of backups.

**How it showed.** An operator took a damaged parcel with given-up blocks out of a continuous backup, and put a sound one back. The node deleted it 20 s later, and with it the last copy of those blocks.

**Cause.** Since the fix of [F2227](refill-stops-at-a-gap-for-good.md), such a parcel leaves the manifest once it is found gone. The sender queued every name that left for deletion, as if another object had replaced it.

**Fix.** The sender does not queue a parcel that overlaps the manifest's holes.

**Cost.** A parcel that is put back does not enter the manifest again. `restore` reads it as it does any parcel that no manifest names, with no checksum.

**Test.** [`backup/mended_parcel_is_deleted`](../../tests/regression/cases/backup/mended_parcel_is_deleted.py).
