# F94: a revoked approval comes back

**Found by** an independent, model-run test of the treasury, sheets and ballots.

**How it showed.** A follower that had gone down forwarded an officer's first approval after they had revoked
the second, and one more officer took over a 2-of-3 treasury.

**Cause.** Only a payment's approvals shared a nonce, and `revoke` shared none with anything.

**Fix.** Every approval takes the first unused nonce of a sequence that its proposal fixes, and `revoke` takes
the next one, trying again if a late approval wins it.

**Test.** `a_copy_of_an_approval_that_arrives_after_its_revocation_counts_for_nothing` in
`crates/cli/tests/nodes/treasury/boards.rs` failed with the released commands. It holds back one copy from
before the approval and one from after it.

**In the contracts.** Nonces do nothing for an approval that another program signed. So each contract also counts its
revocations, and records the count with the proposal and the officer. An approval names the count that its officer saw, and
is refused if it is lower. The count takes the unused upper half of the basis's `cancels`, so the clients of 0.2.0 pass it
on unawares. `no_copy_of_a_revoked_approval_counts_and_a_new_one_does` in `crates/treasury/tests/sandbox/late.rs` shows it for
every contract, and the model's stories hold late copies.

**Cost, and what is left.** A few more reads for each approval. One with no basis, as 0.1.0 sends it, cannot renew a revoked
one. Revocations before rules 3 left no trace.
