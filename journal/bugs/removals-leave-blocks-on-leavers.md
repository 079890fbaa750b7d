# F1503: removals leave old blocks only on the leavers

**Found by** the project's own records, which admitted it.

**How it showed.** Two founders were removed while the newcomer who inherits their pieces was switched off. They stopped once that was in effect, which is sooner than the manual says. One more lost disk then left two copies of one piece, and no producer could give a final block.

**Cause.** A removal counts the producers that hold a share, and not different pieces. That is the root of [F857, F858 and F675](leavers-pieces-out-of-reach.md).

**Fix.** Before a producer agrees to a removal, it counts the different pieces that those who stay, are linked and have their share would have
after the loss of any minority, or of one of two. Pieces that they have yet to inherit do not count. If that is too few, it first fetches
[spares](restart-loses-old-blocks.md) of every segment, so many that any quorum which decides the removal is enough by itself. So no absent producer can keep a stolen key seated.

**Cost.** Such a removal waits until the producers have read the whole history, and the spares stay. With all present, only a step down to two producers, or one among many doubled pieces, waits.

**Test.** `tests/regression/run F1503`.
