# F2065: damaged state deletes an index over a gap

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** An archive that had given up blocks fetched its state again after damage. Its sound index was gone for good.

**Cause.** The node stood at block 0 meanwhile, and an index that was ahead of the chain counted as another branch's.

**Fix.** Only a block with another hash shows another branch. See [An index that is never thrown away](../irreplaceable-index.md).

**Test.** [`backup/damaged_state_deletes_an_index_over_a_gap`](../../tests/regression/cases/backup/damaged_state_deletes_an_index_over_a_gap.py).
