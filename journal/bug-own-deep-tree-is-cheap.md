# F120: own deep tree is cheap

An independent, model-run test of the core found it.

**How it shows.** One cheap long call can make every node keep over 100 MB a block.

**Cause, as far as known.** `crates/ledger/src/stores.rs` prices a write's depth by the storage as it was when the call started.

**Test.** `known-bugs/cases/core/own_deep_tree.py`, which `known-bugs/run F120` runs.

It is open, as there has been no time to try a fix.
