# F364: a stream from a cut-off node never fails

**Found by** `a_stream_ends_once_its_node_is_cut_off_and_the_client_says_so`, which hung in 3 runs of 144 on a busy machine, and in none of 120 with the fix.

**Cause.** If the cut comes between a block's confirmation and its finality, the node repeats that block on every connection. The Rust client began its patience anew with each event, so it never said that the node is cut off.

**Wrong guess.** That a connection slipped through the test's partition.

**Fix.** The patience outlasts events. Only a beat from a current node, or a final block, renews it.

**Test.** `crates/client/tests/streams.rs`.

**Cost.** None.

**Elsewhere.** The TypeScript client has no stream. Its waits ask again and again, and only a current node may answer, so a cut-off one ends them.
The last test of `web/test/finality.test.ts` holds that, and passed without any change.
