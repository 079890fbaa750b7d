# F134: total in another column

An independent, model-run test of the operators' and officers' tools found it.

**How it shows.** A row of totals is not checked unless its sum is under the shares.

**Cause, as far as known.** `add_total` in `crates/treasury/src/sheet/members.rs` takes it for a note.

**Test.** `known-bugs/cases/operators/total_in_other_column.py`, which `known-bugs/run F134` runs.

It is open, as there has been no time to try a fix.
