# W2: simulator's loosened checks

The project's own records admitted it.

**How it shows.** The simulator checks throughput only once pools are empty, and lets its deadline for progress grow.

**Cause, as far as known.** `Throughput` was loosened in commits 2ba7d10 and 64ef02a, and `Progress` in 55d31a3. A third excuse, `is_owed`, went with the fix of F1.

**Test.** It has none yet.

It is open, as there has been no time to try a fix.
