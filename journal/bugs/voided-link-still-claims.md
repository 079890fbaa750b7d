# F1157: a voided link still claims the account

**Found by** an independent, model-run test of the treasury.

**How it showed.** A link went astray while its invitation awaited approval. The board approved the `void` first and the invitation second,
and a stranger claimed the account.

**Cause.** The ledger compared the heights of the two last approvals, but links exist from the first.

**Fix.** Rules 5 date a batch from the first approval that names its key, in whichever motion. Under rules 4, `approve` refuses an
invitation if one of its accounts has been voided since it was proposed.

I thought of refusing the `void` while the invitation is open, but the link would then work all the same. Dating a void from its
first approval is unsafe too: an officer who runs `void` today may join a forgotten proposal from last week.

**Test.** `a_link_that_is_voided_while_its_batch_awaits_approval_stays_void` in `crates/ledger/tests/ledger/authority/terms.rs`,
`a_link_that_was_voided_before_its_invitation_was_approved_claims_nothing` in `crates/cli/tests/nodes/treasury/motions.rs`, and the case `treasury/voided_link_still_claims`.

**Cost, and what is left.** A void now also kills links that were made while it was pending, so `invite` refuses to make those. Under rules 4 one voided
link costs the whole batch, and the console, or a void that lands between the check and the approval, still gets past.
