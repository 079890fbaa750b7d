# F378: a restored follower on a full disk frees no room

**Found by** an independent, model-run test of the changes to history. The fix of F400 caused it.

**How it shows.** It exits at every start and advises `keep_blocks`, which changes nothing.

**Cause.** Until it has caught up it deletes none of the backup's blocks, and catching up needs room.

**Why it is open.** Deleting them is the loss that F400 was, which is worse, so that fix stays. There was no time for a way to tell it that they are spare.

**Test.** `tests/regression/run F378`.

**Since then** what was left open has been fixed by [holders' ranges and an offline restore](../restore.md).
