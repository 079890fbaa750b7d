# F316: dust makes the move run out of memory

**Found by** an independent, model-run test of the ledger and the engine.

**How it showed.** After 59 coins of dust under 0.2.0, a node with 3 GB died in the move to rules 3 at every start, and 0.2.0 refused the converted home.

**Cause.** The fix of [F116](deep-accounts-slow-blocks.md) had the move sort every namesake into their own tree, in one block. Nothing bounds how many there are.

**Fix.** The move touches no account. Only new accounts become namesakes. Sorting a slice in each block was weighed, but it needs a cursor in the state, and still displaces accounts (F314).

**Test.** `the_move_leaves_every_account_where_released_verifiers_look_for_it` in `crates/ledger/tests/ledger/namesakes.rs`, and `tests/regression/run F316`.
The test beside it demanded that dust from before the move leaves no account deep. It now demands that only of dust under rules 3.

**Cost.** That part of F116 is open again. Slow blocks are the lesser bug, and are no slower than under 0.2.0.
