# F982: a pruning's table of parents had no bound

**Found by** `tests/regression/run ledger/all_at_once`, whose producers have 2 GiB each. It passed once, and in the next run a producer aborted.

**Cause.** To spare the disk, a pruning remembers the children of each parent chunk. That was reckoned at 10 bytes for each chunk, which holds for the accounts' wide tree.
A stranger's nested snapshots make millions of narrow parents. With two copies of the case on six cores, both lost producers, each as the table asked for another 105 MB.
The first guess had been unsaved state piling up behind a slow disk. The case did not show the producer's log, and now does.

**Fix.** Each of the three tables takes at most an eighth of the cache's size. A parent that does not fit is read again.

| Two copies on six cores | Before | After |
| --- | --- | --- |
| Runs in which a producer aborted | 2 of 2 | 0 of 2 |
| The most that a producer had allocated, of 2,048 MiB | all | 1,690 |

**Tests.** `the_table_stays_within_its_part_of_the_cache`, and that case.

**Cost.** With the default cache a table holds about three million parents. Pruning at 25 million members was not timed again.

**Left.** In the runs before the fix, no block was confirmed for over 50 s while that pruning ran. Probably the checkpoints were waiting for it, as they do once it is late. With the fix, the longest gaps were 33 and 51 s.
