# F34: cheap writes and kept snapshots

The project's own records admitted it.

**How it shows.** Computations that change all their memory in every step make every node write 52 MB a block. At the default genesis that takes 500 of them.
A kept snapshot is never freed, and its price does not cover what it pins.

**Test.** `tests/regression/cases/ledger/frozen_pages_flood_the_disk.py`, which `tests/regression/run F34` runs. It shows only the pages.

**Why rules 3 did not fix it.** The 52 MB are 25 guaranteed steps and one more, each of 2 MiB. The rules that give a call the result of one piece leave no way to lower that:

| Way | Why not |
| --- | --- |
| Charge for pages | which pages a step saves depends on where the call is cut, so the fee would too |
| End a guaranteed step at so many pages | a computation is promised its 250 units in every 20 blocks |
| Save only the bytes that changed | that mends the script, which changes 400 bytes a page, but `memory.copy` can shift most of a memory within one step |
| Count pages as bytes of effort | it lowers no guaranteed step, and lets their owner park other people's calls |

It is a fifth of what an ordinary disk writes, and pruning bounds the space. All else that a block makes is bounded by its effort: see [F40](block-makes-gigabytes.md).

**The pages are bounded under rules 4**, which took the second and third ways after all: see [large-memory.md](../large-memory.md). A step's promise is now its units or its pages, whichever ends first.
The script's node writes 0.8 MB a block, and a block saves at most 24 MB whatever calls do. The price of a snapshot is as it was.

A snapshot pins whatever is written after it, so no price at the time of keeping can cover that without rent, and the released clients prepay today's. What it pins is counted in a block's bytes.
See [frozen-pages.md](../frozen-pages.md) and [dividend-rows.md](../dividend-rows.md).
