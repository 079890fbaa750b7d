# F314: a released verifier is shown a balance of 0

**Found by** an independent, model-run test of the ledger and the engine.

**How it showed.** After one base unit of dust under 0.2.0, a lying node made that release's `balance --genesis` vouch for 0 coins where there were 1,000.

**Cause.** The move kept the lowest address of each name in the tree of accounts, so dust could displace anyone. A released verifier looks only there.

**Fix, in part.** Keeping the richest was built first. Then [F316](bug-move-runs-out-of-memory.md) was found, and the move now displaces nobody.

**Test.** `the_move_leaves_every_account_where_released_verifiers_look_for_it` in `crates/ledger/tests/ledger/namesakes.rs`, and `known-bugs/run F314`.

**What is open.** An account whose look-alike is paid before its own first payment is a namesake, and the lie still works for it (`--first`). The present verifiers are right.
The only cure is a root that released verifiers cannot read, and then one stranger's dust would end all their proofs.
