# F106: hung disk looks fast

An independent, model-run test of backup, restore, upgrade, audit and alerts found it.

**How it shows.** A hung disk is shown as syncing in 2 ms, and raises no alert.

**Cause, as far as known.** `crates/node/src/runtime/vitals.rs` reports the last sync that finished.

**Test.** `known-bugs/cases/operations/hung_disk_looks_fast.py`, which `known-bugs/run F106` runs.

It is open, as there has been no time to try a fix.
