# F2364: a forged receipt is served after a gap

**Found by** reading the fix of F2170.

**How it showed.** A fee was changed in a continuous backup of a chain with given-up blocks. The restored node served it.

**Cause.** `restore` takes such a receipt on the word of the backup's node, since nothing can prove it.

**Fix.** None is known that loses no true receipt. See [F2170](restore-after-a-gap-hides-receipts.md).

**Test.** [`salvage/forged_receipt_after_a_gap`](../../known-bugs/cases/salvage/forged_receipt_after_a_gap.py), which is expected to fail.
