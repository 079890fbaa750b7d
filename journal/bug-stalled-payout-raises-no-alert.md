# F139: stalled payout raises no alert

An independent, model-run test of the operators' and officers' tools found it.

**How it shows.** An unreserved payout that waits for a place raises no alert.

**Cause, as far as known.** `crates/node/src/http/metrics.rs` counts only live calls as urgent.

**Test.** `known-bugs/cases/operators/stalled_payout_no_alert.py`, which `known-bugs/run F139` runs.

It is open, as there has been no time to try a fix.
