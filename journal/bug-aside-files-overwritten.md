# F57: aside files overwritten

An independent, model-run test of edge cases found it.

**How it shows.** A second restore overwrites the `aside-*` files, which only an operator should delete.

**Cause, as far as known.** `crates/replica/src/archive/shelf.rs` gives them the same names each time.

**Test.** `known-bugs/cases/edges/aside_overwritten.py`, which `known-bugs/run F57` runs.

It is open, as there has been no time to try a fix.
