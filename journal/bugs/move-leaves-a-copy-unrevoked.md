# F1282: An approval from rules 4 outlives the move and a revocation

**Found by** an independent, model-run test of approvals and the move to rules 5.

**How it showed.** An approval of `replace-key` from rules 4 outlives the move, a `revoke` and a change of officers.

Ann sends it through a follower, which goes down before it passes it on, and she runs the command again. The
chain moves to rules 5. Her `revoke` is told that the proposal has lapsed, and sends nothing. The board is
then changed. The follower returns with the first copy, which names no term, and Bob's approval alone hands
over the account. With --control the chain moves before Ann begins.

**Cause.** It has the mark 0, which every term allows, and `revoke` of its lapsed twin sends nothing.

**Fix.** An approval with the mark 0 goes by its motion's date, and the move to rules 5 begins a term. So the copy fails whether or not anyone revokes it. See [Dated approvals](../dated-approvals.md).

**Test.** [`ledger/move_leaves_a_copy_unrevoked`](../../tests/regression/cases/ledger/move_leaves_a_copy_unrevoked.py), and `no_approval_that_was_signed_under_rules_4_counts_under_rules_5`.
