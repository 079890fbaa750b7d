# F1274: one new disk and two lost marks stop a chain of four

**Found by** an independent, model-run test of the fixes of starts and recovery.

**How it showed.** After a power cut all four producers were up, and waited until they were given `--trust-disk`. Their logs said to start the others.

**Cause.** Since the fix of F1015, a producer whose mark is gone waits for every other's answer, and one on an empty disk gives none.

**Why the wait stays.** Those three are a final quorum. They may have made blocks final while the fourth was down, after which two were rolled back.
Every disk would then hold just what it holds after a harmless power cut. A rule that goes on in one case replaces final blocks in the other.

**Fix.** None for the wait. An unproven producer now logs that all the others are up, that waiting will not help, and what to do.

**Test.** The case `recovery/new_disk_and_lost_marks_deadlock` is expected to fail. `unproven_disks_beside_an_empty_one_say_that_waiting_will_not_help` builds the harmful past and checks the message.

**Checked** by a model that had not written the argument. It holds: the sound producer may have been cut off before the others' last blocks, and no disk would show that.
Doubtful disks that are a majority but no final quorum may have confirmed blocks in the same way. Fewer need no operator, as `an_empty_disk_and_lost_marks_need_no_operator_while_they_are_no_majority` shows.

**Later.** The same argument applies to a final quorum of lost marks beside one sound producer that was down, and there the chain went on. Since [timelines](../timelines.md), producers that lose their marks together wait for a restart. `recovery/sound_homes_without_marks_wait` demands that.
