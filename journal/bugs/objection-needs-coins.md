# F1111: objection needs coins

**Found by** an independent, model-run test of clients' records.

**How it showed.** A member who has no coins and no allowance left cannot object to the removal of their key, and loses the
account.

The manual says that stopping any change of one's keys "costs nothing". But `Bill::of` in
crates/ledger/src/engine/bill.rs makes an objection free only while the *board's* replacement waits. Whoever
has a member's second device begins to drop the first, and uses up the allowance with transfers of nothing.
The member sees the warning in good time, and `account object` is refused as `cannot_pay`. After the delay the
other device is the only key, and gets every later dividend.

With --control the allowance is not used up.

**Cause.** `Bill::of` makes an objection free only against the board's change.

**Fix.** Under rules 5 an objection is free whenever it changes something. So is a request to drop another key, which a thief could have stopped in the same way. A node also counts pending defences by key, since a thief's idle objection held back the member's. See [Disputed accounts](../disputed-accounts.md).

**Test.** [`ledger/objection_needs_coins`](../../tests/regression/cases/ledger/objection_needs_coins.py), and the search in `crates/ledger/tests/ledger/members/thieves.rs`, whose member never has coins.
