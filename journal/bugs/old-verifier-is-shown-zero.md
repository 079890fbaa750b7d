# F314: a released verifier is shown a balance of 0

**Found by** an independent, model-run test of the ledger and the engine.

**How it showed.** After one base unit of dust under 0.2.0, a lying node made that release's `balance --genesis` vouch for 0 coins where there were 1,000.

**Cause.** The move kept the lowest address of each name in the tree of accounts, so dust could displace anyone. A released verifier looks only there.

**Fix, in part.** Keeping the richest was built first. Then [F316](move-runs-out-of-memory.md) was found, and the move now displaces nobody.

**Test.** `the_move_leaves_every_account_where_released_verifiers_look_for_it` in `crates/ledger/tests/ledger/namesakes.rs`, and `tests/regression/run F314`.

**What is open.** An account whose look-alike is paid before its own first payment is a namesake, and the lie still works for it (`--first`). The present verifiers are right.
The only cure is a root that released verifiers cannot read, and then one stranger's dust would end all their proofs.

**Why it is a limit, and no longer a known issue.** The wrong answer needs two programs, a lying node and a verifier of 0.1.0 or 0.2.0, and this release is neither. Such a verifier accepts a balance of 0 for any address that
it can be shown to be absent from link 0. Only the state's root could stop it, in two ways. Keeping every account in link 0 brings back the deep trees that namesakes ended, and would not mend the final roots that exist already, any of which
a liar may show. A root that it cannot read would break the documented steps of a proof for every correct verifier too, and the old roots would still be there.

Where the product can tell, it refuses. An honest node's proof for a namesake leaves out link 0, so an old verifier fails and never sees 0. Both present clients reject the lie, which the case checks. docs/reference/limits.md and the upgrade steps say to replace old verifiers.
The case with `--first` is a `limit` in the table, as the record of that.

A model that had not written this argument checked it, and found no gap: the wrong answer comes from released code, and no change to a node binds a node that lies.

A second, model-run reading of the argument for the limit found no gap in it.
