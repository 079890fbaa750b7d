# F94: a revoked approval comes back (the commands' part)

**Found by** an independent, model-run test of the treasury, sheets and ballots.

**How it showed.** A follower that had gone down forwarded an officer's first approval after they had revoked
the second, and one more officer took over a 2-of-3 treasury.

**Cause.** Only a payment's approvals shared a nonce, and `revoke` shared none with anything.

**Fix.** Every approval takes the first unused nonce of a sequence that its proposal fixes, and `revoke` takes
the next one, trying again if a late approval wins it.

**Test.** `a_copy_of_an_approval_that_arrives_after_its_revocation_counts_for_nothing` in
`crates/cli/tests/nodes/treasury/boards.rs` failed with the released commands. It holds back one copy from
before the approval and one from after it.

**Cost, and what is left.** One more read for each approval. This does nothing for an approval that another
program signed with a nonce of its own: that takes the contracts.
