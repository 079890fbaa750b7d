# F1660: catching up stalls a block

**Found by** an independent, model-run test of the second fixes of approvals and bank runs.

**How it showed.** The story of ledger/invitations_kill_the_move, one block later. Catching up is bounded for each approval,
but not for a block, and is charged neither units nor effort. Under 0.4.0 a stranger approves many small
batches for a contract of their own. After the move they send one list of small approvals, and a single block
files all those batches. With --control the list is for another contract of theirs, which has no batches.

**Cause.** Filing them is bounded for each approval, but not for a block, and counts as no effort. The fix of F1281 took that work out of the move.

**Fix.** All catching up in one block shares a budget of 16,384 rows. Each approval may take 8 more, so that a stranger cannot stop a guardian with small batches. One with a scattered batch must wait for a block whose budget is not used up. A chain that began under rules 5 does none of this work.

**Test.** [`upgrade/catching_up_stalls_a_block`](../../tests/regression/cases/upgrade/catching_up_stalls_a_block.py), and `many_approvals_in_one_block_catch_up_little_further_than_one`.
