# F1279: unproven producers outran a follower

**Found by** an independent, model-run test of the fixes of starts and recovery.

**How it showed.** All four producers were rolled back and lost their marks. The follower's seed started 10 s after the others, which then replaced that follower's final blocks.

**Cause.** The wait for followers ran from each process's own start.

**Fix.** It begins again with each node that turns up. That came with [finding followers](../finding-followers.md), and this bug needed no change of its own.

**Test.** The case `recovery/unproven_producers_outrun_the_follower`, which fails on 0.4.0.
