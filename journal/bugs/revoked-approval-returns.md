# F94: a revoked approval comes back

**Found by** an independent, model-run test of the treasury, sheets and ballots.

**How it showed.** A follower that had gone down forwarded an officer's first approval after they had revoked
the second, and one more officer took over a 2-of-3 treasury.

**Cause.** Only a payment's approvals shared a nonce, and `revoke` shared none with anything.

**First fix.** Every approval takes the first unused nonce of a sequence that its proposal fixes. `revoke` took
the next one, which caused [F260](correction-undoes-revocation.md) and is undone.

**Test.** `a_copy_of_an_approval_that_arrives_after_its_revocation_counts_for_nothing` in
`crates/cli/tests/nodes/treasury/boards.rs` failed with the released commands. It holds back one copy from
before the approval and one from after it.

**In the contracts.** Nonces do nothing for an approval that another program signed. So each contract also counts its
revocations, and records the count with the proposal and the officer. An approval names the count that its officer saw, and
is refused if it is lower. The count takes the unused upper half of the basis's `cancels`, so the clients of 0.2.0 pass it
on unawares. `no_copy_of_a_revoked_approval_counts_and_a_new_one_does` in `crates/treasury/tests/sandbox/late.rs` shows it for
every contract, and the model's stories hold late copies.

**Across the upgrade.** Earlier releases left no trace of a revocation. So the count now begins at 1, and a basis with 0 is
known to be of 0.2.0. Such an approval lapses if a block first holds it after the upgrade, unless one officer is enough, when nothing
was ever recorded to revoke. `a_copy_of_an_approval_that_the_second_release_revoked_does_not_count_after_the_upgrade` in
`crates/treasury/tests/sandbox/upgrade.rs` shows it, and the model's stories of 0.2.0 now hold revocations.

**From 0.1.0.** An approval with no basis does not say when it was signed, so a copy that was revoked before the upgrade is byte for byte
one that could be signed afterwards. I first let those through, so as not to lock that release's commands out. A second reading held that to be
a cost and no proof. They now lapse in a treasury that may have had a board under 0.1.0 and came straight from it.
`a_copy_of_an_approval_that_the_first_release_revoked_does_not_count` and `tests/regression/cases/upgrade/revoked_under_first_release.py` show it.

**Cost, and what is left.** A few more reads for each approval, and one that is on its way at the upgrade must be sent again. Such a board needs
newer commands than 0.1.0's. Where 0.2.0 has run, an approval with no basis is still taken, since its manual lists that call and programs
may rely on it. So a copy of one that was revoked before the upgrade counts there. 0.2.0's own commands send none.
`tests/regression/cases/upgrade/bare_copy_revoked_under_second_release.py` shows it.

**Since rules 4.** No approval that was signed before the move counts if it arrives after it. See [Calls that carry their context](../calls-with-context.md).
