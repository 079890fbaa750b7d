# F124: read below a streamed height

An independent, model-run test of the clients and the network found it.

**How it shows.** Behind a balancer, the Rust client can read from below a height that its own event stream gave as final.

**Cause, as far as known.** `crates/client/src/events.rs` never tells `Seen` of the heights in events.

**Test.** `known-bugs/cases/clients/read_below_streamed_height.py`, which `known-bugs/run F124` runs.

It is open, as there has been no time to try a fix.
