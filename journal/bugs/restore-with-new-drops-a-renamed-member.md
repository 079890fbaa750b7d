# F2473: restore with new drops a renamed member

**Found by** an independent, model-run test of sheets and reruns.

**How it showed.** Undoing a mistaken change of an id with --restore takes the account from a member whose row says `new`.

Ada joined as 1003 with `new`, which the cooperative's sheet still has, as it may. A mistaken sheet has her
account under 1030. The treasurer imports the right sheet with --restore. Ada is removed, and a new member
1003 gets an unclaimed account and her dividends. With --control her cell is empty, and the command asks.

**Cause.** crates/treasury/src/import/leavers.rs, Leavers::of: a `new` row is doubted only if nobody holds the former account, so not if the mistake changed the member's id; People::who takes it for a joiner. The review does show "a NEW member" and the removal. It is a gap in the fix of restore_gives_a_new_row_another_account.

**Fix.** The mechanism is gone: [changes of identity are stated](../stated-identity.md).

**Test.** [`treasury/restore_with_new_drops_a_renamed_member`](../../tests/regression/cases/treasury/restore_with_new_drops_a_renamed_member.py).
