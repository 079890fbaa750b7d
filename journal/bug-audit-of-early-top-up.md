# F153: audit fails on an early top-up

An independent, model-run test of the upgrade and the engine found it.

**How it shows.** A top-up between a call's parking and its start in one block makes `audit` fail a good chain for ever.

**Cause, as far as known.** `crates/testkit/src/audit/rerun.rs` applies top-ups only to calls that it already follows.

**Test.** `known-bugs/cases/upgrade/audit_of_early_top_up.py`, which `known-bugs/run F153` runs.

It is open, as there has been no time to try a fix.
