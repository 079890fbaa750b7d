# F123: a far client never moved

**Found by** an independent, model-run test of the clients and the network.

**How it showed.** A Rust client or command that was 250 ms from its nodes never left a dead one.

**Cause.** It moved only to a node whose health came within 700 ms, and a new connection with TLS takes three round trips.

**Fix.** Each node gets 700 ms and three times the least that it has ever taken, up to 4 s. If none answers, those that have never
been heard get 4 s. Only the first change alone would never learn a distance, and only the second would move between far nodes for
ever.

**Test.** `a_client_leaves_a_dead_node_for_a_far_one_and_stays_there` in `crates/client/tests/silence.rs`.

**Cost, and what is left.** If a client's node is dead and another hangs that it has never heard, each try takes 4 s longer.
