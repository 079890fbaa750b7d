# F55: ready before the inbox

An independent, model-run test of the API, the clients and the commands found it.

**How it shows.** A restarted node is ready before it has read its inbox. It denies an acknowledged payment and hands out its nonce again, so that two payments become one.

**Cause, as far as known.** `crates/replica/src/replica/readiness.rs` does not wait for the inbox to be read.

**Test.** `known-bugs/cases/api/restart_forgets_pending.py`, which `known-bugs/run F55` runs.

It is open, as there has been no time to try a fix.
