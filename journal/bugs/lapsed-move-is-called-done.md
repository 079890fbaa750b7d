# F262: a lapsed move was called done

**Found by** an independent, model-run test of the clients and the treasury.

**How it showed.** `treasury approve` said "done before" of a move that had lapsed, if the same move was made earlier under the same officers.

**Cause.** An action that recurs in one term has the same proposal id, so the command found the call that took the first. The fix of F101 brought this in.

**Fix.** Commit ea8ebe1 had cured the reported case before it was listed, by asking the register whether the proposal has lapsed. That left
a proposal which was revoked, or ended by a change of officers: the register has no record of those, and they were still called done. So the
register now records that a proposal was taken, and forgets it when the same is proposed again. The command goes by that alone.

**Test.** `a_lapsed_proposal_is_not_called_done_because_the_same_was_done_earlier` and `nor_is_one_that_was_revoked_or_that_a_change_of_officers_ended`
in `crates/cli/tests/nodes/treasury/reruns.rs`. With the command put back to trusting the earlier call, both fail, and so does `tests/regression/run F262`.

**Cost.** One row for each action that the register takes.
