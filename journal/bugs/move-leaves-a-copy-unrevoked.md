# F1282: An approval from rules 4 outlives the move and a revocation

**Found by** an independent, model-run test of approvals and the move to rules 5.

**How it showed.** An approval of `replace-key` from rules 4 outlives the move, a `revoke` and a change of officers.

Ann sends it through a follower, which goes down before it passes it on, and she runs the command again. The
chain moves to rules 5. Her `revoke` is told that the proposal has lapsed, and sends nothing. The board is
then changed. The follower returns with the first copy, which names no term, and Bob's approval alone hands
over the account. With --control the chain moves before Ann begins.

**Cause.** It has the mark 0, which every term allows, and `revoke` of its lapsed twin sends nothing.

**Fix.** Open. `revoke` should send a revocation of a lapsed motion's order too, for which a node must give that order.

**Test.** `known-bugs/cases/motions/move_leaves_a_copy_unrevoked.py`.
