# F2352: restored producers jump to a lost branch

**Found by** an independent, model-run test of nodes from lost branches.

**How it showed.** As [F2349](jumped-newcomer-stops-restored-producers.md), but the newcomer kept running. The restored producers jumped to its state and set their own final blocks aside. With `--trust-disk` they went on from the lost branch, and a final payment landed in another block.

**Cause.** They believe the lost change as in F2349. The restored chain has no complete segment of its own yet, so nobody can show whether the newcomer's state follows it, and after 20 s a jump goes ahead without proof.

**Fix.** The fix of F2349 ends the case as it was found. They may still believe a seed, so a producer that has gone back also never jumps without proof. It stays, and logs the ways out.

**Other ways.** Forbidding that jump to every producer would bring back [F59](majority-cannot-rejoin.md), where a majority could not come together.

**Cost.** If nobody can show the last block of such a producer any more, its operator must move its data folder aside.

**Left,** by reading. A producer that was rebuilt on an empty disk has not gone back, and may still jump without proof.

**Test.** [`recovery/restored_leaver_jumps_to_a_lost_branch`](../../tests/regression/cases/recovery/restored_leaver_jumps_to_a_lost_branch.py).
