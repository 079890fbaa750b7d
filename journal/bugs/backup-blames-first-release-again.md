# F375: a backup takes a hole from block 1 on for what 0.1.0 deleted

**Found by** an independent, model-run test of the operator's tools.

**How it shows.** A chain that once ran 0.1.0 loses blocks 1 to 512 with its disks, most of them of rules 3. `backup` exits 0, holds all the rest, and says that 0.1.0 deleted those.

**Cause.** In an upgraded home any hole that reaches block 1 passes, since the fix of F294 looks only for an earlier seal.

**Why it is open.** The first block that is left does not tell: 0.1.0 may have deleted up to the upgrade itself. A home would have to record the height of its upgrade, and there was no time for that.

**Test.** `tests/regression/run F375`.

**Since then** what was left open has been fixed by [holders' ranges and an offline restore](../restore.md).
