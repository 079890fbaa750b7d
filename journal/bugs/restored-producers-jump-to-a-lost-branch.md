# F2352: restored producers jump to a lost branch

**Found by** an independent, model-run test of nodes from lost branches.

**How it showed.** As [F2349](jumped-newcomer-stops-restored-producers.md), but the newcomer kept running. The restored producers jumped to its state and set their own final blocks aside. With `--trust-disk` they went on from the lost branch, and a final payment landed in another block.

**Cause.** They believe the lost change as in F2349. The restored chain has no complete segment of its own yet, so nobody can show whether the newcomer's state follows it, and after 20 s a jump goes ahead without proof.

**Open.** It begins with F2349, and would end with it.

**Test.** [`strays/restored_producers_jump_to_a_lost_branch`](../../known-bugs/cases/strays/restored_producers_jump_to_a_lost_branch.py), which is expected to fail.
