# F1: disks wiped in turn

The project's own records admitted it.

**How it shows.** Three of four producers are wiped, each after the last is ready and voting. Final blocks are lost for good. Seed 43008 passes only because `is_owed` in sim/src/history.rs excuses that.

**Cause, as far as known.** A producer looks well long before it has its pieces.

**Test.** `known-bugs/cases/admitted/wiped_in_turn_lose_history.py`, which `known-bugs/run F1` runs.

It is open, as there has been no time to try a fix.
