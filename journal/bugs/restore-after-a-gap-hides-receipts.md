# F2170: restore after a gap hides receipts

**Found by** an independent, model-run test of the fixes of indexes and of mending.

**How it showed.** After a restore of a chain with given-up blocks, no node ever serves some of the restored blocks.

One old segment has been given up. Every producer is restored from a verified full backup, whose state lies
within a segment, as under load. Nothing vouches for the receipts between the last seal and that state, and
running the chain again ends at the gap. So those blocks and their transactions get 410 at every node, though
all are archives. With --control no segment is lost.

**Cause.** A restore marked every receipt that had no seal and that it could not compute again. Since the last fix of F4 such a receipt is computed from the genesis or refused, and a gap leaves only the refusal.

**First fix.** `restore` took such receipts on the word of the backup's node, which let a forged backup plant false ones.

**Fix.** The node keeps a state from which a restore can run those blocks. See [F2364](forged-receipt-after-a-gap.md).

**Test.** [`backup/restore_after_a_gap_hides_receipts`](../../tests/regression/cases/backup/restore_after_a_gap_hides_receipts.py).
