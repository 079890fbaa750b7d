# W2: simulator's loosened checks

**Found by** the project's own records.

**How it showed.** The simulator checked throughput only once pools were empty, and let its deadline for progress grow without limit.

**Cause.** `Throughput` was loosened in commits 2ba7d10 and 64ef02a, and `Progress` in 55d31a3. A third excuse, `is_owed`, went with the fix of F1.

**Fix.** The last load no longer waits for pools to empty. The wait for open calls has a limit that is fixed when it begins: the blocks needed for the steps that unended calls have prepaid.
Blocks must still be nine tenths full for that time to count. The plain limit alone would be wrong, since [seed 57561](../sweeps.md) had more steps to take than it has blocks.

**Test.** Seeds 0 to 23,999 passed as the checks were changed, and 24,000 to 47,999 at `ec9f32e`, as did 24 seeds with 60 producers. The planted bug `shut-window` is still caught by `Throughput`.

**What is left.** The loosenings answered rare seeds, and the whole range of 150,000 has not been swept since.

**Cost.** None.
