# F127: one lost request ends a wait

An independent, model-run test of the clients and the network found it.

**How it shows.** One unanswered request ends a Rust wait as "unknown", whatever its time-out.

**Cause, as far as known.** The request's time-out in `crates/client/src/transport.rs` equals the patience in `client.rs`, so there is no time to retry.

**Test.** `known-bugs/cases/clients/one_lost_connection.py`, which `known-bugs/run F127` runs.

It is open, as there has been no time to try a fix.
