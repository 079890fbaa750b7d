# F936: time-outs led back to a recovering leader for ever

**Found by** seed 12,423 of `changes_among_crashes_partitions_and_wiped_disks_never_undo_a_confirmed_block`, the only one of 20,000 to fail [once its disks were mended](../lingering-checked.md#the-seeds-that-stalled).

**Cause.** After a time-out a producer asks to move on by a *stride*, which grows with its failures up to a whole turn of the leaders. Failures count only while a majority can lead.
Three producers had become two, and one of those was wiped. Both had a stride of two, which could no longer change, so each time-out led to another round of the wiped one.
The other never led and so never voted, and the recovery waited for that vote. No block was undone, but none was made.

By the code, a larger committee can stall alike if no majority can lead and its askers' strides are a whole turn. 0.3.0 has the same line. Neither was tried.

**Fix.** While no majority can lead, a stride of a whole turn counts as one round. Any shorter stride reaches every seat in time, and stays as it is.

**Test.** That test now always runs this seed. It stalls without the fix, with both strides at two.
