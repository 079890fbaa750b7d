# F260: a correction undid a revocation

**Found by** an independent, model-run test of the clients and the treasury.

**How it showed.** An officer revoked a withdrawal of 100 with `--wait none`, and approved the id for 10 through another node. The
revocation was void, and a second officer paid the 100.

**Cause.** The first fix of [F94](revoked-approval-returns.md) had a revocation take the next nonce of its approvals' sequence, and so
any approval of that id could take it first. Only a command that was still waiting tried again.

**Fix.** That mechanism is gone. The contracts had since learnt to refuse what was revoked, so a revocation now takes an ordinary nonce,
which nothing shares. It also depends on no order: the command sends `revoke_all`, which is recorded even if it overtakes the approval, and
says whether it found one. `revoke` could not do that, since a call that fails writes nothing and released clients read its empty output.

A sequence for revocations alone was weighed, so that two copies are one. But through a node that lags, a second revocation would then be
reported done because the first was. A late copy can now take back a renewed approval, which pays nothing.

**Test.** `a_revocation_holds_in_every_order_of_its_officers_calls` and `a_revocation_that_overtakes_its_approval_voids_it` in
`crates/cli/tests/nodes/treasury/boards.rs`, the model's `one_officers_calls_may_arrive_in_any_order`, and `tests/regression/run F260`.

**Cost.** To revoke a listed proposal that one has not approved costs a fee, and is still an error. For one that is not listed nothing is sent,
and the error says to `cancel` a first approval that is on its way.
