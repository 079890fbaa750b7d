# F1114: second halt takes the account

**Found by** an independent, model-run test of clients' records.

**How it showed.** When the chain halts twice, a member's objection is accepted in the second halt, and they lose the account.

A halt is to extend the delay of a change of keys if that ends during it. `Keyring::is_due` in
crates/ledger/src/world/keyrings.rs looks only for the halt in which the *first* date fell. Here the board
replaces a member's key, and the chain stops shortly before that is due. It returns for a moment, and stops
again. The member objects then, with most of the extension left. The first block after that halt gives the
account to the new key, and denies the objection.

With --control the chain does not return in between, so that there is one halt of the same length.

**Cause.** `Keyring::is_due` moves the deadline through one halt only.

**Fix.** Under rules 5 the deadline moves through every halt in which it falls, as a ballot's does. The API gives the moved date.

**Test.** [`treasury/second_halt_takes_the_account`](../../tests/regression/cases/treasury/second_halt_takes_the_account.py), and the search in `crates/ledger/tests/ledger/members/thieves.rs`.
