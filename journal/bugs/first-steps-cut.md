# F112: a power cut spoiled `init` and `genesis join`

**Found by** an independent, model-run test with power cuts.

**How it showed.** The card was empty or gone after a cut, and `init` could not be run again. A cut inside `genesis join` left a home that could neither join nor start.

**Cause.** The card was never synced, and was written after the key. `join` took the vote record of its own first try for an error.

**Fix.** Each command saves last the file that says it is done: the key, and the genesis. A key file gets its name only once it is whole. `join` keeps a record that it finds.

**Tests.** `an_init_that_was_cut_short_can_be_run_again_and_a_whole_one_cannot` and `a_join_that_was_cut_short_can_be_run_again`.

**Cost.** Two more syncs in `init`. A cut may leave a private temporary file with a key that nobody has seen.
