# F118: cancels fill blocks for free

An independent, model-run test of the core found it.

**How it shows.** A key with a few base units can fill blocks with cancels, and crowd other people's transactions out.

**Cause, as far as known.** `crates/ledger/src/admission.rs` admits each cancel as if nothing else were pending.

**Test.** `known-bugs/cases/core/cancels_cost_nothing.py`, which `known-bugs/run F118` runs.

It is open, as there has been no time to try a fix.
