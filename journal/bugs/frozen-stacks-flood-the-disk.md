# F1074: frozen stacks flood the disk

**Found by** an independent, model-run test of the engine.

**How it showed.** Computations with full stacks and tables make a node write twice what the manual gives as the worst.

Only pages of memory count against what a block may freeze. A frozen machine can hold 160 KB of locals and
table elements besides. So a sender who keeps cancelling and restarting 500 such calls is never slowed down.
Default genesis. --control has the same pages, with no locals and no table.

**Cause.** `Freezing` counted only changed pages, and not stacks, tables, inputs or events.

**Fix.** Under rules 5, freezing reports all of those, as pages. They also end a block's starts once they alone fill its pages, since the loan of 1 GB would otherwise hide them for a long time.

**Test.** `large::computations_that_start_with_full_stacks_and_tables_are_held_to_24_mb_a_block` in the ledger, where the worst block fell from 40 to 19 MB, and `tests/regression/run F1074`.

**Cost.** 500 computations with the largest inputs need two blocks or more to start.
