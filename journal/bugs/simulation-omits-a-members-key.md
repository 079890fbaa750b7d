# F1115: simulation omits a members key

**Found by** an independent, model-run test of clients' records.

**How it showed.** A simulation gives a member a lower fee than their call then pays.

Its `fee` is to leave out only the price of a new nonce word. But `size_units` in
crates/ledger/src/query/simulation.rs measures a transaction with no `key`, which every member's must have. So
it is 8 units short, and a member who holds just the simulated fee cannot pay.

With --control the caller is a key's own account.

**Cause.** `size_units` leaves out the key that signs.

**Fix.** A simulation for a member's account counts a key in the transaction's size.

**Test.** [`ledger/simulation_omits_a_members_key`](../../tests/regression/cases/ledger/simulation_omits_a_members_key.py).
