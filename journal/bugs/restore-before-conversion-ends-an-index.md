# F2178: restore before conversion ends an index

**Found by** an independent, model-run test of the fixes of indexes and of mending.

**How it showed.** An index of 0.4.0 is set aside if the chain is restored before it has been converted.

An archive of 0.4.0 has given up a segment. Its chain's data is lost, and this release restores a backup. The
conversion waits until the chain is as long as the old index, finds another block there, and fails. Only a
converted index can go back to a saved state. With --control the node is upgraded before the loss.

**Cause.** The conversion fails at a block of the lost branch before the new tree has its tip, and only a converted index can go back.

**Fix.** None has been tried.

**Test.** [`salvage/restore_before_conversion_ends_an_index`](../../known-bugs/cases/salvage/restore_before_conversion_ends_an_index.py), which is expected to fail.
