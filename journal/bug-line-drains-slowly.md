# F168: a line of scattered writes drains slowly

**Found by** an independent, model-run test of the upgrade and the engine.

**How it shows.** 50,000 waiting calls that each change eight of a million balances take 17 blocks. The promise is 15, and release 0.2.0 took 4.

**Cause.** It is the price of the fix of F40. Each such write copies 2.6 kB of the tree, and a block's helpings may make 62 MB.

**Test.** `known-bugs/cases/upgrade/line_drains_slowly.py`, which `known-bugs/run F168` runs.

**Why it is open.** To keep the promise for any call of 70 units, which is 11 writes to full buckets, a block must be allowed about 190 MB there. That is three times the
bound, and a stranger can use all of it in every block. Raising the bound by half would mend this script and not its kind. Smaller buckets would mend both, and are another format of the state.
A model-run review named one more way, which has not been tried: an allowance that quiet blocks save up.
