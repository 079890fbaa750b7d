# F52: backups of different ages

An independent, model-run test of backup, restore, upgrade, audit and alerts found it.

**How it shows.** Backups of all four producers do not restore if their ages differ by over a window, and the blocks between are in none.

**Cause, as far as known.** `crates/node/src/backup.rs` copies only a piece of older blocks.

**Test.** `known-bugs/cases/operations/backups_of_different_ages.py`, which `known-bugs/run F52` runs.

It is open, as there has been no time to try a fix.
