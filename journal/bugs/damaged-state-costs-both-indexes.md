# F1118: damaged state costs both indexes

**Found by** an independent, model-run test of storage and resources.

**How it showed.** One bad sector of an archive's state makes it throw away both of its sound indexes.

Until its state has been fetched again, the node stands at block 0. Both indexes take that for a chain that
has gone back. The index by account is deleted, with a warning that a block has diverged, and the whole chain
is run again. The index of receipts reads every block since the genesis again before the node answers
anything, and then holds each entry twice. --control leaves the sector alone.

**Cause,** from reading the code. Both compare themselves with the state's height, and not with the log's.

**Fix.** Neither index starts until the node's final state has reached the last final block of its log.

**Test.** [`backup/damaged_state_costs_both_indexes`](../../tests/regression/cases/backup/damaged_state_costs_both_indexes.py).
