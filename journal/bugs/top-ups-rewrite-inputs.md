# F369: a top-up writes its call's whole input again

**Found by** an independent, model-run test of the core.

**How it showed.** A stranger parked 2,400 calls of 64 KiB, and topped each up by one unit in every block. Each block wrote 139 MB, for 0.1 coins.

**Cause.** A waiting call was one value with its input, and a top-up has a flat weight.

**Fix.** Under rules 3 an input of over 1 KiB lies behind a link, which a top-up, a cancel and a status neither read nor write. Counting those bytes as effort would have bounded nothing, since a block must run all its top-ups.

**Test.** `a_top_up_does_not_write_a_waiting_calls_input_again` in `crates/ledger/tests/ledger/memory.rs`, which made 12 MB without the fix, and `tests/regression/run F369`.

**Cost, and what is left.** One more chunk for each such waiting call. Calls that earlier rules parked keep their form, and are still written whole.
