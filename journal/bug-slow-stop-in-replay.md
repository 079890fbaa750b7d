# F177: a stop during the replay is slow

An independent, model-run test of the disks, backups and history found it.

**How it shows.** SIGTERM during a start can take 15 s and more, where 10 s are promised.

**Cause, as far as known.** A node waits for its replay, in order to hand over what it may hold.

**Test.** `known-bugs/cases/disks/slow_stop_in_replay.py`, which `known-bugs/run F177` runs.

It is open, as there has been no time to try a fix.
