# F160: a repeated cancel denies itself

An independent, model-run test of the clients and sheets found it.

**How it shows.** A repeated `cancel ID` says "nothing was cancelled" of a transfer that it cancelled.

**Cause, as far as known.** `crates/cli/src/commands/cancel.rs` does not ask whether the winner is a cancel.

**Test.** `known-bugs/cases/connectors/cancel_again_denies_cancel.py`, which `known-bugs/run F160` runs.

It is open, as there has been no time to try a fix.
