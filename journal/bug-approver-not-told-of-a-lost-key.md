# F135: approver not told of a lost key

An independent, model-run test of the operators' and officers' tools found it.

**How it shows.** `proposals` and `approve` show the return of a retired key as a plain move. Approve by importing your own copy of the sheet.

**Cause, as far as known.** `proposed_import` in `crates/treasury/src/import.rs` plans as if restoring were allowed, and says so only afterwards.

**Test.** `known-bugs/cases/operators/approver_not_told_of_lost_key.py`, which `known-bugs/run F135` runs.

It is open, as there has been no time to try a fix.
