# F174: a backup keeps damage

An independent, model-run test of the disks, backups and history found it.

**How it shows.** `backup` copies a damaged block without reading it, and says that it holds every block.

**Cause, as far as known.** `crates/replica/src/archive/copy.rs` asks only the saved index and the names of files.

**Test.** `known-bugs/cases/disks/backup_keeps_damage.py`, which `known-bugs/run F174` runs.

It is open, as there has been no time to try a fix.
