# F322: the rerun of `revoke` says that the proposal may be done

**Found by** an independent, model-run test of the clients, as a lead.

**How it showed.** `revoke` said "it may be done or revoked" both of a withdrawal that it had stopped and of one that was paid.

**Cause.** It looked only at the pending proposals.

**Fix.** It asks the fund and the register, and says that it is too late, or that no payment is on record. The exit code is 1, as before.

**What is left.** It keeps the old words while a payout runs or proposals cannot be listed, and cannot tell of a ballot's proposal or one of an earlier release.

**Test.** `a_revocation_that_finds_no_proposal_says_whether_that_was_paid`.
