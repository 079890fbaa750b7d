# F34: cheap writes and kept snapshots

The project's own records admitted it.

**How it shows.** Forty cheap computations can make every node write 40 MiB a second. A kept snapshot is never freed, and its price does not cover what it pins.

**Cause, as far as known.** Nothing bounds the rate of frozen pages but 40 steps of 2 MiB, and a snapshot has a fixed price. See [frozen-pages.md](frozen-pages.md) and [dividend-rows.md](dividend-rows.md).

**Test.** `known-bugs/cases/admitted/frozen_pages_flood_the_disk.py`, which `known-bugs/run F34` runs. It shows only the pages: 52 MB a block.

It is open, as there has been no time to try a fix.
