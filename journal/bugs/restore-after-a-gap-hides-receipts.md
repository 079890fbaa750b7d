# F2170: restore after a gap hides receipts

**Found by** an independent, model-run test of the fixes of indexes and of mending.

**How it showed.** After a restore of a chain with given-up blocks, no node ever serves some of the restored blocks.

One old segment has been given up. Every producer is restored from a verified full backup, whose state lies
within a segment, as under load. Nothing vouches for the receipts between the last seal and that state, and
running the chain again ends at the gap. So those blocks and their transactions get 410 at every node, though
all are archives. With --control no segment is lost.

**Cause.** A restore marked every receipt that had no seal and that it could not compute again. Since the last fix of F4 such a receipt is computed from the genesis or refused, and a gap leaves only the refusal.

**Fix.** After blocks that were given up, `restore` takes a receipt that the backup's node had verified, unless a seal or another backup tells against it. One that was fetched or corrected stays unverified, and whatever can be run is still run.

**Cost.** Someone who forges a backup, checksums and all, can have false receipts served for such blocks. Keeping a state from before the last seal would avoid that, but does nothing for the backups that exist.
Blocks that are given up only after a `restore --partial` need a second restore.

**Why that stays (F2364).** No certificate covers a receipt. Only a seal or a run from an earlier state proves one, and here both are gone. A true backup and a forged one then pass the same checks,
so `restore` must take both or refuse both, and to refuse loses true receipts for good. [`backup/forged_receipt_after_a_gap`](../../tests/regression/cases/backup/forged_receipt_after_a_gap.py) shows the forgery, and is expected to fail.
It also shows a narrower hole, which could be closed: a parcel that no manifest names has no checksum, and a seal that tells against it is dropped when it is unpacked. So damage to such a parcel can do the same.

**Test.** [`backup/restore_after_a_gap_hides_receipts`](../../tests/regression/cases/backup/restore_after_a_gap_hides_receipts.py).
