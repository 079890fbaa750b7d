# F99: build misses a shared prefix

An independent, model-run test of the ledger, the VM, the state and the SDK found it.

**How it shows.** `contract build` accepts two collections under one prefix, and a debt reads as a deposit.

**Cause, as far as known.** `crates/devkit/src/survey.rs` tells collections apart by the place that declares them.

**Test.** `known-bugs/cases/engine/shared_prefix.py`, which `known-bugs/run F99` runs.

It is open, as there has been no time to try a fix.
