# F2364: a forged receipt is served after a gap

**Found by** reading the fix of F2170.

**How it showed.** A fee was changed in a continuous backup of a chain with given-up blocks. The restored node served it.

**Cause.** `restore` takes such a receipt on the word of the backup's node, since it has no state to run the block on, and no seal that it believes.

**Fix.** `restore` takes no receipt on a backup's word. Alone, that brings back [F2170](restore-after-a-gap-hides-receipts.md). So a node that has given up blocks also keeps the last saved state from before each of its
last two segments' ends. Its backups hold those, and `restore` runs every unsealed block again.

**Cost.** Up to two more states on such a node's disk, and none when it is short of room. A backup of 0.5.0 has no such state, so up to 128 blocks' receipts may be refused after a restore from it.

**Wrong guess.** We had argued that no fix is possible, and a second reader did not accept that.

**Test.** [`backup/forged_receipt_after_a_gap`](../../tests/regression/cases/backup/forged_receipt_after_a_gap.py).
