# F1291: a cursor needs a given-up block

**Found by** an independent, model-run test of the indexes, the books and the audit.

**How it showed.** A history whose last entry lay in a given-up block waited 8 s and gave 410, though the index had every entry. So did events and books.

**Cause.** A [cursor](../cursors.md) names its block's hash, which was read from the block. No release had this.

**Fix.** The index keeps the start of each block's hash, and its time. Cursors use those, and so does `from_time`, which had the same fault.

**Test.** `tests/regression/run F1291`.

**Cost.** One row of 25 bytes for each block.

**Left.** A [converted index](upgrade-destroys-an-index-over-a-gap.md) has no such rows for its old blocks. A cursor that ends in a given-up one has no hash, and a `from_time` whose search meets one gets 410, both as in 0.4.0. A cursor that brings a hash for such a block cannot be checked, and gets 410.
