# F1148: a revoked approval of `replace-key` comes back

**Found by** an independent, model-run test of the treasury.

**How it showed.** A follower held an officer's first run of the command. She ran it again elsewhere and revoked that. The follower
returned, and one more officer handed over the account.

**Cause.** A motion's hash covers its deadline, so each run made another motion, and a revocation was of one.

**Fix.** Under rules 5 a revocation is of the order, in every motion. See [Approvals and terms](../approvals-and-terms.md). Under rules 4 the commands
neither join nor approve a motion that holds the approval of an officer who has revoked the same order in another.

Rounding the deadline, so that two runs make one motion, fails at each boundary, and loses the only record of when a motion was proposed.

**Test.** `a_revocation_voids_the_approvals_of_its_order_in_every_motion` in `crates/ledger/tests/ledger/authority/terms.rs`,
`the_approval_of_an_earlier_run_of_a_revoked_command_does_not_count` in `crates/cli/tests/nodes/treasury/motions.rs`, and the case `treasury/revoked_key_approval_returns`.

**Cost, and what is left.** A program that proposes an order which its officer once revoked must read its number from the node. A late copy of an approval
that was not revoked opens a proposal even if another run's has been carried out. It is listed, and can be revoked.
