# F1154: `take-back` empties an account whose link still works

**Found by** an independent, model-run test of the treasury.

**How it showed.** A member was invited again while a take-back awaited approval, and then claimed an empty account.

**Cause.** The ledger checked only the batch that the order names. The rule about all batches was in the proposer's command,
which also passed over void batches.

**Fix.** Rules 5 file each batch's ranges by span, so that 33 look-ups find an account's last expiry however many batches there are.
Every approval checks it. The commands make one check for `take-back` and `approve`, which includes void batches and pending invitations.

**Test.** `a_take_back_waits_for_every_batch_that_covers_the_account_even_a_void_one` in `crates/ledger/tests/ledger/authority/terms.rs`,
`a_take_back_that_awaits_approval_waits_for_a_later_link_even_a_void_one` in `crates/cli/tests/nodes/treasury/motions.rs`, and the case `treasury/take_back_beside_a_working_link`.

**Cost, and what is left.** One row for each invited range. With over 16 overlapping ranges in one span, a take-back may wait for a later expiry than it
need. The ledger does not count a pending invitation, since one officer could then hold money for ever.
