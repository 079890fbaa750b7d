# F2223: crowd starves some of 21 producers

**Found by** an independent, model-run test of the fixes of restores, restarts and stalls.

**How it showed.** Among 21 producers, a crowd of large calls keeps some producers' waiting calls out of every block.

Two contracts are locked. A crowd calls the first through every producer, with calls so large that a block
has room for four. Members each send one call of that size to the second. Which producer comes first moves
on by seven for each block, so among 21 (or 28, 35, ...) only three ever do, and nine are never served while
the crowd lasts. With --control there are 22 producers.

**Cause.** chain/batches/mod.rs Choice::fill (de624a99): the stride is 7, so with 21, 28, ... 56 authors only every seventh ever comes first. If a block has room for fewer than 7 batches (single calls above waiting_batch_bytes; by reading also when ordinary traffic fills the block), the others are served only when the count changes. Lone calls waited over 70 blocks; with 22 producers, or before that commit, all were in within about 35. Fix: a stride that is coprime to the count. Shown with ordinary_units=100000 and 12 KB calls.

**Fix.** The stride shares no factor with the number of authors. The fix of F1800 had caused this.

**Test.** [`recovery/crowd_starves_some_of_21_producers`](../../tests/regression/cases/recovery/crowd_starves_some_of_21_producers.py).
