# F107: producers of one name

An independent, model-run test of backup, restore, upgrade, audit and alerts found it.

**How it shows.** Producers with one name, which is `init`'s default, lose their alerts.

**Cause, as far as known.** `crates/node/src/runtime/producers.rs` labels metrics by name alone, and `crates/types/src/genesis.rs` accepts repeated names.

**Test.** `known-bugs/cases/operations/producers_of_one_name.py`, which `known-bugs/run F107` runs.

It is open, as there has been no time to try a fix.
