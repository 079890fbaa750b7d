# F1277: a later change reopened a lost branch

**Found by** an independent, model-run test of the fixes of starts and recovery.

**How it showed.** A restored chain made a change of its own. A returning follower then showed the lost branch's second handover, and the producers halted for good.

**Cause.** A producer that had gone back doubted followers only in the epoch in which it did so.

**Fix.** It doubts them in every later epoch too.

**Test.** The case `recovery/repeated_change_reopens_lost_branch`, which fails without the fix.

**Cost.** If such a producer sleeps through a change, it learns of that only from a producer that it knows, or from a newcomer that the handovers name.
