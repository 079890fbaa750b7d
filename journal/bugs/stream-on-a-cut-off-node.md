# F80: a stream at a cut-off node never ended

**Found by** an independent, model-run test of the API, the clients and the commands.

**How it showed.** A follower that had lost its link kept its streams open with comments, and they missed every later deposit.

**Cause.** A stream ended only when its node had no snapshot, and a cut-off node keeps its last. The Rust client had the same
fault: it reconnected to such a node for ever, and told its caller nothing.

**Fix.** A stream that has had nothing to tell for 4 s ends unless its node is current. Opening one still succeeds, since a
browser gives up for good on a 503. The Rust client's `Events::next` fails with `not_ready` once no node has been current for its
patience, unless it allows stale answers.

**Test.** `a_stream_ends_once_its_node_is_cut_off_and_the_client_says_so` in `crates/cli/tests/nodes/api/freshness.rs`.

**Cost, and what is left.** In a halt every stream reconnects each 4 s.
