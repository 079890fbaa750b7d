# F2466: rebuilt producer jumps to a lost branch

**Found by** an independent, model-run test of jumps to a later state.

**How it showed.** A producer that joined a restored chain on an empty disk gives up its final blocks for the lost branch.

As in recovery/restored_leaver_jumps_to_a_lost_branch, but the fourth producer comes later, and recovers with
no --trust-disk, so nothing says that its chain has gone back. While two others restart, it believes the lost
newcomer, which is in nobody's seeds, and jumps to its state. With --control the newcomer stays off.

**Cause.** both new guards rest on the local file `gone-back`, which a producer that recovers from witnesses (empty disk, no --trust-disk) never gets. In a stall it believes a lost newcomer that is in nobody's seeds, jumps in `doubt`, is briefly ready on the lost branch, and as a colleague passes the handover on, which halts the three guarded producers (they keep their blocks; before the fix of F2352 all four jumped). Not new with a85ac6ad: a hole in the fix.

**Fix.** Ended by [timelines](../timelines.md). A lost branch is now another timeline, whose nodes do not link and whose certificates do not count.

**Test.** [`recovery/rebuilt_producer_jumps_to_a_lost_branch`](../../tests/regression/cases/recovery/rebuilt_producer_jumps_to_a_lost_branch.py).
