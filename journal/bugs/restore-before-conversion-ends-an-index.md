# F2178: restore before conversion ends an index

**Found by** an independent, model-run test of the fixes of indexes and of mending.

**How it showed.** An index of 0.4.0 is set aside if the chain is restored before it has been converted.

An archive of 0.4.0 has given up a segment. Its chain's data is lost, and this release restores a backup. The
conversion waits until the chain is as long as the old index, finds another block there, and fails. Only a
converted index can go back to a saved state. With --control the node is upgraded before the loss.

**Cause.** The conversion fails at a block of the lost branch before the new tree has its tip, and only a converted index can go back.

**Fix.** The conversion goes through. The old index has no hashes of blocks, so it is held against the chain by its lines: a block's time and its first transactions, or that neither has any.
Only the blocks before the first difference are stamped, and the index then goes back as any other does. `restore` leaves it the restored state for that.
[A second case](../../tests/regression/cases/backup/converted_index_drops_a_lost_branch.py) has payments on both branches.

**Cost.** The conversion still waits until the chain is as long as the old index, and histories wait with it. Branches that part within the given-up blocks, with no transaction on either since, cannot be told apart.
An index of 0.3.0 has no lines, so it is still set aside.

**Test.** [`backup/restore_before_conversion_ends_an_index`](../../tests/regression/cases/backup/restore_before_conversion_ends_an_index.py).
