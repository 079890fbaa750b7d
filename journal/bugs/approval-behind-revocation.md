# F354: an approval that a waiting revocation dooms is sent

**Found by** an independent, model-run test of the changes to the treasury.

**How it showed.** While a dividend ran, the only approver's revocation of a withdrawal waited. Another officer's `approve` was sent though its proposal would be
gone, and his `withdraw --id` then followed that call as "under way". Nothing was paid.

**Cause.** The command worked out which proposals would stand after the line, but did not ask whether its own was among them.

**Fix.** `approve` sends nothing then, and says how to propose the payment again.

**Test.** `an_approval_is_not_sent_behind_the_revocation_that_removes_its_proposal` in `crates/cli/tests/nodes/treasury/boards.rs`, and `tests/regression/run F354`.

**Cost, and what is left.** No cost. An `approve` that is sent before a block holds the revocation can still land behind it. It fails, and until
then a rerun follows it.
