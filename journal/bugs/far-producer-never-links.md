# F147: far producer never links

An independent, model-run test of the clients and the network found it.

**How it showed.** A producer with a round trip of 800 ms to the others never linked again after a restart.

**Cause.** A dial takes four round trips, and had 3 s. That was short so that the mesh would soon dial a silent address again.

**Fix.** Only the first connection has 3 s. A peer that has taken it gets 10 s in all, at both ends.

**Test.** `producers_link_over_a_round_trip_of_a_second` in `crates/net/src/tests/distance.rs`.

**Cost.** A connection that says nothing is held for 10 s in place of 3 s, within the same bound on their number.
