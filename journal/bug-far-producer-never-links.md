# F147: far producer never links

An independent, model-run test of the clients and the network found it.

**How it shows.** A producer with a round trip of 800 ms to the others never links again after a restart.

**Cause, as far as known.** A dial takes four round trips, and `crates/node/src/transport/handshake.rs` gives it 3 s.

**Test.** It has none yet.

It is open, as there has been no time to try a fix.
