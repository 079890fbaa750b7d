# What an audit can check from outside

A replay through the real ledger proves that a node served what the ledger computes. It proves
nothing about the ledger: a bug that every node shares replays perfectly. So the audit has a second
half that keeps its own books of locks, lines and nonces from the receipts, and holds the states to
them. To show that half firing, the tests hand it states from a fork, in which the wrong thing did
happen, instead of putting switches for bugs into the ledger.

## P6 without a state inside the block

P6 compares a computation with the same call run in one piece on the state in which it began. That
state lies in the middle of a block, and the ledger gives states only between blocks.

| Option | Why not |
| --- | --- |
| Finish the block with only the transactions before the call | Finishing also releases waiting calls and pays the fee account, so that is not the state that the call saw. It also costs one more block for each computation. |
| Give the ledger a hook that reports each call's start | The check would then trust the code that it checks for what was pinned. |
| **Simulate on the state after the call's first block** | Chosen. The contract is locked, so its storage is still what the call saw. |

The last is exact only if that block changed nothing else that the call can see. The audit leaves out
the other calls and says how many it covered, since one false alarm would cost more trust than a gap.
It runs the call when the computation ends, not when it starts: some are endless until cancelled.

## What went wrong

The first version fed the step checker with the outcomes that the node served, and skipped a block
that the node had misdescribed. A planted wrong hash then gave its true finding and a false skipped
step in the next block. The checker now reads the replay, and what the node says is only compared with it.

The step checker also remembered every ended computation and walked them all in each block. It now
forgets them: after `step_gap_blocks` blocks every live computation has shown itself, so a step of an
unknown one is a violation anyway.

## Dividends

A replay that reaches the right root shows that the fund's code ran, but not what a member wants to know.
So the audit works out each part from the kept shares, and compares every member's balance across the block
in which the dividend lands.

On dividend day thousands of members also send transactions in that block. Leaving them out would excuse
exactly the busy ones. Running the block again without its transactions would miss a dividend that is short
enough to be one of them. The audit instead books the block's fees, transfers and attached values itself, and
counts what open calls have prepaid as their senders'. What other contracts pay has no named recipient, so it
is allowed for as a sum.

Any contract can emit an event that looks like a treasury's, which would let a stranger make an honest
chain fail its audit. Only a fund and a register with the treasury's own code are checked.

## Keeping up

A leader runs calls by its clock, so a chain may hold as many as one core can run. An audit that does anything else on that core falls behind. Now one thread only runs blocks, while the others check
that block's signatures and the promises in the block before it. Running calls side by side was not built: it would be a second way to execute, and the audit's worth is that it runs the first.

Each transaction also cost two walks through the account tree for its nonce, and each parked call two readings of its contract's board. Both are now read once for a block, and signatures go in groups of 2,048, not 256.

On two cores of a quiet Zen 5, a chain of 4.0 million transfers took 23.6 s before and **11.2 s** after, in one run each: 360,000 a second, in 873 MB where it took 682. Over half of what is left is signatures.
A chain that was offered 25,000 calls a second for 30 s, more than it ran, took 8.0 and 8.3 s. One with a treasury of 400,000, its dividend, 333,000 votes and 4.9 million transfers took 48 s for its 186 s of blocks.
