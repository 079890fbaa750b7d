# F163: a time-out is ignored without finality

An independent, model-run test of the clients and sheets found it.

**How it shows.** While finality is stalled, a treasury's paying commands can ignore `--timeout`, and wait in silence.

**Cause, as far as known.** `crates/treasury/src/attempt.rs` waits for an earlier call with no time-out.

**Test.** `known-bugs/cases/connectors/timeout_ignored_without_finality.py`, which `known-bugs/run F163` runs.

It is open, as there has been no time to try a fix.
