# F2364: a forged receipt is served after a gap

**Found by** reading the fix of F2170.

**How it showed.** A fee was changed in a continuous backup of a chain with given-up blocks. The restored node served it.

**Cause.** `restore` takes such a receipt on the word of the backup's node, since it has no state to run the block on, and no seal that it believes.

**Fix.** None yet. Refusing all such receipts would lose true ones: see [F2170](restore-after-a-gap-hides-receipts.md).

**Wrong guess.** We argued that no fix is possible, and a second reader did not accept that. The case's parcel is one that no manifest names, and a seal tells against it.
The forged fee also contradicts the unit price. And future backups could keep a state from before the last seal. None of these has been tried.

**Test.** [`backup/forged_receipt_after_a_gap`](../../tests/regression/cases/backup/forged_receipt_after_a_gap.py), which is expected to fail.
