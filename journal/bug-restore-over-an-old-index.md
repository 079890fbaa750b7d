# F133: restore over an old index

An independent, model-run test of the operators' and officers' tools found it.

**How it shows.** A lone archive that is restored with `data/accounts` left in place serves the lost chain's history. Move all of `data/` aside.

**Cause, as far as known.** `open` in `crates/node/src/history/accounts/books.rs` does not compare its saved tip with the final chain.

**Test.** `known-bugs/cases/operators/restore_over_old_index.py`, which `known-bugs/run F133` runs.

It is open, as there has been no time to try a fix.
