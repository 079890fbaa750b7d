# F171: one call runs the audit out of memory

An independent, model-run test of the upgrade and the engine found it.

**How it shows.** One cheap long call makes `audit` run out of memory for ever.

**Cause, as far as known.** `State::rerun` in `crates/ledger/src/simulation.rs` holds every write and kept snapshot.

**Test.** `known-bugs/cases/upgrade/audit_runs_out_of_memory.py`, which `known-bugs/run F171` runs.

It is open, as there has been no time to try a fix.
