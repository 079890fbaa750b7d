# F2467: abandoned backup with a change wins

**Found by** an independent, model-run test of nodes from lost branches.

**How it showed.** Producers on an abandoned backup that holds a change go on past a running follower's later blocks.

As in recovery/abandoned_backup_gets_no_offer, but the price was changed on the branch that was given up, and
not on the one that stands. The follower's blocks are higher and newer, but of an earlier epoch, so they are
no offer. The producers say that no node holds a later block, and go on without a final payment. The
follower then stops with 78. With --both the abandoned branch has seated a producer, and the other has
changed the price. With --control neither branch has a change.

**Cause.** overlay/offer.rs `is_later` wants a higher round, and rounds begin with the epoch. If the abandoned backup holds a change that the standing branch lacks, the follower's higher and newer blocks are of an earlier epoch and are no offer; nothing makes the producers wait for the conflict. With --both (different changes in the same epoch) it is lost too, by reading because the offer cannot be checked. It is the rest of F2346.

**Fix.** Ended by [timelines](../timelines.md). The producers meet the follower's timeline, and `assemble` refuses until the operator says which stands.

**Test.** [`recovery/abandoned_backup_with_a_change_wins`](../../tests/regression/cases/recovery/abandoned_backup_with_a_change_wins.py).
