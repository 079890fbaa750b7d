# F376: one surviving producer's seals make a follower delete a restored backup's blocks

**Found by** an independent, model-run test of the changes to history.

**How it shows.** Three disks of four are lost, and a full backup goes to a follower that is no archive. It gets the seals from the survivor, who has one piece of the two that are needed, and deletes its blocks. Every node answers 410. The backup's own folder is unharmed.

**Cause.** A follower takes a seal to mean that the producers have the segment, but a seal says nothing of who holds pieces now. The fix of F400 covers only seals that were in the backup.

**Why it is open.** The follower would have to learn that the pieces have been counted anew, which no message tells it. There was no time for that.

**Test.** `tests/regression/run F376`.

**Since then** what was left open has been fixed by [holders' ranges and an offline restore](../restore.md).
