# F232: a nonce's loser failed at two heights

**Found by** an independent, model-run test of the clients, as a lead from reading the code.

**How it showed.** A producer with a window of 16 blocks called a loser final in block 46, and later final in block 380, while other nodes said 46.

**Cause.** A loser ends in the first block that repeats it, and a node took the first that it had. That is right if it has every block since the
winner's. But a long call can be named from the state, or from its last receipt, when its first block is gone.

**Fix.** Without every block since the winner's first, the node answers 410. Sending the loser again still gives `nonce_used`, and names the winner.

**Test.** `tests/regression/cases/ledger/loser_fails_at_two_heights.py`, and the oracle of `crates/index/src/tests.rs`, which had the same fault.
