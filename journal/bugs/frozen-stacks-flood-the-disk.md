# F1074: frozen stacks flood the disk

**Found by** an independent, model-run test of the engine.

**How it showed.** Computations with full stacks and tables make a node write twice what the manual gives as the worst.

Only pages of memory count against what a block may freeze. A frozen machine can hold 160 KB of locals and
table elements besides. So a sender who keeps cancelling and restarting 500 such calls is never slowed down.
Default genesis. --control has the same pages, with no locals and no table.

**Cause,** from reading the code. `Freezing` counts only changed pages, and not stacks or tables.

**Fix.** None has been tried yet.

**Test.** [`engine/frozen_stacks_flood_the_disk`](../../known-bugs/cases/engine/frozen_stacks_flood_the_disk.py), which is expected to fail.
