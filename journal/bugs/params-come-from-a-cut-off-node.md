# F1850: params come from a cut-off node

**Found by** reading the code.

**How it showed.** The Rust client's `params()` gave the parameters that a node last knew, though that node was cut off and they might have changed.

**Cause.** Every node serves `/v1/chain`, and that route takes no demands. `chain()` allowed for this, and `params()` did not.

**Fix.** `params()` goes through `chain()`, which costs one more request. Sending and backing up must work in a halt, so they take `last_known_params()`.

**Test.** `crates/client/tests/params.rs`.
