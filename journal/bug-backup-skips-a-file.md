# F53: backup skips a file

An independent, model-run test of edge cases found it.

**How it shows.** `backup` leaves out a file that gives an error, and exits 0.

**Cause, as far as known.** `is_file` hides errors in `crates/node/src/backup.rs`.

**Test.** `known-bugs/cases/edges/backup_skips_file.py`, which `known-bugs/run F53` runs.

It is open, as there has been no time to try a fix.
