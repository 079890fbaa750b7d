# F49: genesis with slow blocks

An independent, model-run test of the ledger, the VM, the state and the SDK found it.

**How it shows.** An accepted genesis gives blocks of 4 to 17 s in a 2 s slot.

**Cause, as far as known.** `crates/types/src/genesis.rs` does not hold `step_units` against the slot.

**Test.** `known-bugs/cases/engine/slow_genesis.py`, which `known-bugs/run F49` runs.

It is open, as there has been no time to try a fix.
