# F3526: a gateway flips between healthy nodes

**Found by** a model-run test of 0.6.0.

**How it showed.** When a producer died between its two votes, 81% of requests with `until=confirmed` got `in_doubt`.

**Cause.** From reading the code: final reads were stale at every node, each made the gateway move, and each move gave up the submissions under way.

**Fix.** It moves for a stale answer only if that node's health is bad too.

**Test.** `crates/client/tests/silence.rs`, with stand-ins for the nodes. The fault was not made again on real nodes.
