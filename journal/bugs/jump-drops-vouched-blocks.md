# F3130: a state sync dropped blocks that the producer had vouched for

**Found by** reading [vouching](../vouching.md), and settled by a story in the simulator. No release had it.

**How it showed.** A laggard had run up to block 13 and vouched up to 37, which was final only by its votes. It could not fetch block 38, gave up on blocks, and jumped to the others' checkpoint at 24.
That left 25 to 37 out of its log. The other four holders then lost their disks, and the restart went on from 24. It took `--may-lose-blocks`, as it would have anyway. No fork is possible, since the locks stay.

**Cause.** A target was refused if the node had *run* it, but not if it had only logged it. The bound `sync_gap_blocks` covers a sync that begins because the node is far behind.
It does not cover one that begins because a block cannot be had, that resumes an old target, or that turns to an earlier one.

**Fix.** A producer neither begins nor finishes a jump to a block whose child it has logged, if its log leads there. It runs those blocks instead.

**Test.** `a_laggard_that_can_fetch_no_more_blocks_does_not_jump_to_a_state_behind_those_it_vouched_for`. A sync that resumes or turns has no story of its own.
