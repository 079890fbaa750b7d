# F192: repeated outputs slow a line

**Found by** an independent, model-run test of the ledger and clients' records.

**How it showed.** 50,000 waiting calls that each set their output 250 times took 44 blocks.

**Cause.** The fix of F167 counted every output among a block's bytes, though only the last is kept.

**Fix.** It counts once, as the call ends.

**Test.** `but_only_the_last_output_of_a_call` in `crates/ledger/tests/ledger/memory.rs`, and `tests/regression/run F192`.

**Cost.** None.
