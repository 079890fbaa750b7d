# F123: far client never moves

An independent, model-run test of the clients and the network found it.

**How it shows.** A Rust client or command that is 250 ms from its nodes never leaves a dead one. List a live one first.

**Cause, as far as known.** `crates/client/src/nodes.rs` moves only to a node whose health comes within 700 ms on a new connection, which is three round trips with TLS.

**Test.** `known-bugs/cases/clients/far_client_never_moves.py`, which `known-bugs/run F123` runs.

It is open, as there has been no time to try a fix.
