# F175: a pruned chain has no backup

An independent, model-run test of the disks, backups and history found it.

**How it shows.** A chain whose early blocks 0.1.0 deleted can have only a `--partial` backup.

**Cause, as far as known.** `crates/replica/src/archive/copy.rs` demands every block, also those that nobody has.

**Test.** `known-bugs/cases/disks/pruned_chain_has_no_backup.py`, which `known-bugs/run F175` runs.

It is open, as there has been no time to try a fix.
