# F111: a power cut after a restore lost the chain

**Found by** an independent, model-run test of power cuts.

**How it showed.** A power cut within 30 s of a restore or a move left a lone producer, or all that were restored together, at block 0. A payment that had become final meanwhile was lost.

**Cause.** A start synced only the files that it wrote to. `cp` and `mv` sync nothing, so new final blocks rested on files that were only in the system's cache.

**Fix.** Every start, and `genesis join`, syncs all of `data`, the key, the genesis, the settings and the folders above them, before it reads the chain.
A mark that says "already synced" was dropped: a copy into the same folder leaves it standing.

**Test.** `tests/regression/run F111`, which cuts the power of a loop device. No test without root can see a missing sync of another program's file.

**Cost.** One `fsync` of a clean file for each file at each start. A folder of over 1,000 files takes one `syncfs` instead, which also waits for whatever else was written to that file system.

**Left.** `mv` between disks deletes its source before anything is synced, so a cut before the first start is beyond the node. The steps now say to run `sync`.
