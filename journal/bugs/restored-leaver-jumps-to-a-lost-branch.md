# F2464: restored leaver jumps to a lost branch

**Found by** an independent, model-run test of jumps to a later state.

**How it showed.** A restored producer still gives up its final blocks for a lost branch, if that branch had removed it.

As in recovery/restored_leaver_jumps_to_a_lost_branch with --seed, but the newcomer has replaced the first
producer. That one believes both changes, and so becomes a follower, to which the rule against a jump without
proof does not apply. It sets its final blocks aside, and takes the lost branch's state. With --control the
lost branch has removed nobody.

**Cause.** replica/sync.rs sets `has_gone_back` only if `role.is_producer()`. A seed newcomer's lost handovers remove this producer, `change_role` makes it a follower, and `doubt` then jumps. It answers (stale) with the lost branch's balance of 0, and the restored chain stays halted after the log's advice. The other two keep their blocks. It is a gap in the fix of F2352.

**Fix.** Ended by [timelines](../timelines.md). A lost branch is now another timeline, whose nodes do not link and whose certificates do not count.

**Test.** [`recovery/restored_leaver_jumps_to_a_lost_branch`](../../tests/regression/cases/recovery/restored_leaver_jumps_to_a_lost_branch.py).
