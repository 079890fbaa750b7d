# F1700: a returning producer brings a lost change

**Found by** reading the fix of F1041, which distrusted only followers.

**How it showed.** It has not been seen. By reading, producers that are shown another branch's change by one of their own make no block again. On real nodes, one try did not show it,
because the returning producer met the conflict and stopped first.

**Cause.** A producer believed any other's handover, and saved it.

**Fix.** A producer whose blocks are becoming final, or have passed the deciding block, believes nobody who shows a change that it has no block for. If it is standing still when the other returns,
it does believe it, and `--trust-disk --ignore-followers` undoes that. See [offers](../offers.md).

**Test.** `producers_that_make_blocks_final_take_no_change_of_another_branch`.
