# F1925: two invitations share a block

**Found by** an independent, model-run test of the fixes of keys and approvals.

**How it showed.** Of two invitations whose first approvals share a block, neither voids the other.
One member is invited twice within a slot, as two officers or a script may do. Each command says that the
member's old links stop working, and both links work. With --control the second comes in a later block.

**Cause.** crates/ledger/src/engine/keys.rs, `invitation_denial`: `latest > Some(batch.since)` compares heights, so a tie voids neither.

**Fix.** Batches are ranked by their dates, and then by their keys. See [late words](../late-words.md).

**Test.** [`treasury/two_invitations_share_a_block`](../../tests/regression/cases/treasury/two_invitations_share_a_block.py).
