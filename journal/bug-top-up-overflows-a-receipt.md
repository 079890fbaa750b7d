# F47: top-up overflows a receipt

An independent, model-run test of the ledger, the VM, the state and the SDK found it.

**How it shows.** A top-up panics the node at every start, if the fee account holds nearly 2^128.

**Cause, as far as known.** A receipt in `crates/ledger/src/prepaid.rs` adds a fee that has come back to its sender to the reserve, and the sum overflows.

**Test.** `known-bugs/cases/engine/all_the_money.py`, which `known-bugs/run F47` runs.

It is open, as there has been no time to try a fix.
