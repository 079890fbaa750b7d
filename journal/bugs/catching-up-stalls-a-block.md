# F1660: catching up stalls a block

**Found by** an independent, model-run test of the second fixes of approvals and bank runs.

**How it showed.** The story of motions/invitations_kill_the_move, one block later. Catching up is bounded for each approval,
but not for a block, and is charged neither units nor effort. Under 0.4.0 a stranger approves many small
batches for a contract of their own. After the move they send one list of small approvals, and a single block
files all those batches. With --control the list is for another contract of theirs, which has no batches.

**Cause,** from reading the code. Filing them is bounded for each approval, but not for a block, and counts as no effort. The fix of F1281 took that work out of the move.

**Fix.** None has been tried yet.

**Test.** [`moves/catching_up_stalls_a_block`](../../known-bugs/cases/moves/catching_up_stalls_a_block.py), which is expected to fail.
