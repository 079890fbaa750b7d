# F2226: restored stayers never fetch

**Found by** an independent, model-run test of the fixes of restores, restarts and stalls.

**How it showed.** Restored producers never take a running follower's blocks, if half the backup's producers have left since.

Two of four producers leave, one after the other, and are switched off. The other two lose their disks, are
restored from a backup of before that, and both get --trust-disk. A follower has every block, and shows them
the changes. They neither fetch its blocks nor go on, and their logs say to start "the others". With --control
only one has left.

**Cause.** replica/succession.rs take_handovers (`is_hearsay`) and take_committees (`tree.knows`) no longer give consensus a follower's certificates, so it stays in the backup's epoch. Restart::may_overrule then needs a majority of that OLD committee, so is_about_to_trust is false, restore.rs follows_offers is false, and the blocks that would end the hearsay are never fetched: a circle. The log asks for --trust-disk, which they have, and not for the follower's blocks. Also seen with empty disks and no restore, and with a committee of four of which two were replaced. Way out: `backup --partial` of the follower, and restore that.

**Fix.** A producer also fetches once a majority of the latest committee that it knows has replied. The fix of F1921 and F1923 had caused this, and stays, since F1921 lost final blocks.
Only fetching changes. Consensus still hears of a block once it is held, and the operator's word still needs a majority of the epoch that the producer has entered.
The model has no followers, so it checks only that last rule. The simulator's `emptied_producers_take_a_followers_blocks_though_half_the_founders_have_left` checks the fetching.

**Test.** [`recovery/restored_stayers_never_fetch`](../../tests/regression/cases/recovery/restored_stayers_never_fetch.py).
