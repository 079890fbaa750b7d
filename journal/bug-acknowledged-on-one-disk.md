# F3: acknowledged on one disk

The project's own records admitted it.

**How it shows.** An acknowledged transfer, or a call to an unlocked contract, rests on one disk until its batch spreads.

**Cause, as far as known.** A node acknowledges once its own inbox is synced. See [second-holders.md](second-holders.md).

**Test.** `known-bugs/cases/admitted/acknowledged_on_one_disk.py`, which `known-bugs/run F3` runs.

It is open, as there has been no time to try a fix.
