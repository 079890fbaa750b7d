# F1275: a producer on a new disk believed a lost change

**Found by** an independent, model-run test of the fixes of starts and recovery.

**How it showed.** A producer joined a restored chain on an empty disk. A returning follower showed it a handover of the lost branch, and it passed that to the rest, which halted for good.

**Cause.** Only a producer that had itself gone back doubted a follower's handover.

**Fix.** A producer also ignores one while its committee is making blocks, since that committee tells it of every real change.

**Test.** The case `recovery/follower_unseats_a_rebuilt_producer`. It is a race, which showed the bug in 4 of 5 runs before the fix.

**Left.** Such a producer still believes the follower while it is recovering, or while its chain stands still, as at a restart of all.
Never believing followers would strand a producer that has slept through the replacement of all the others.
