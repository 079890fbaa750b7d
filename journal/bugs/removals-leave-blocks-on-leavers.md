# F1503: removals leave old blocks only on the leavers

**Found by** the project's own records, which admitted it.

**How it showed.** Two founders were removed while the newcomer who inherits their pieces was switched off. They stopped once that was in effect, which is sooner than the manual says. One more lost disk then left two copies of one piece, and no producer could give a final block.

**Cause.** A removal counts the producers that hold a share, and not different pieces. That is the root of [F857, F858 and F675](leavers-pieces-out-of-reach.md).

**Fix.** None yet.

**Test.** `known-bugs/run F1503`, which is expected to fail.
