# F97: one officer's large proposals block the others

**Found by** an independent, model-run test of the treasury, sheets and ballots.

**How it showed.** After 100 large amendments `proposals`, `approve` and `revoke` failed for everything, and a
withdrawal that could not be revoked was paid.

**Cause.** The register's view runs out of memory, and the commands read all three contracts' proposals first.

**Fix.** Each contract is listed by itself. `revoke` needs no list: it simulates the call at each contract
that gives none. `proposals` prints what it can read, names the rest and fails. The client reads pages until
one is empty, so a contract may cut them by size.

**Test.** `one_officers_large_proposals_keep_no_other_from_approving_a_payment_or_revoking` in
`crates/cli/tests/nodes/treasury/boards.rs` failed with the released commands.

**In the contracts.** `proposals` and `published` end a page at 200 KB. `the_largest_proposals_and_pieces_are_all_listed` in
`crates/treasury/tests/sandbox/late.rs` shows it.
