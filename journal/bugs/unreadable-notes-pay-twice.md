# F128: unreadable notes pay twice

An independent, model-run test of the clients and the network found it.

**How it shows.** If the folder of notes cannot be listed, a rerun of `transfer` pays again with no warning. Use `--id`.

**Cause, as far as known.** `crates/cli/src/send/unresolved.rs` ignores the error.

**Test.** `tests/regression/cases/api/unreadable_notes_pay_twice.py`, which `tests/regression/run F128` runs.

Fixed by the change for F72, and no change was made for it alone.
