# F185: an old command denied a named payment

**Found by** an independent, model-run test of the clients.

**How it showed.** An earlier release's `transfer --id` called this release's payment of that name "another transaction", and advised a
new id, which paid twice.

**Cause.** The fix of F6 marked a named payment with an expiry, which changed its id. The fix of F73 put a transfer of nothing at the
old nonce of a name such as `Straße`, with the same effect. A released command cannot be changed.

**Fix.** A payment is again the very transaction that 0.2.0 signs for that spelling. All that this release adds is said by other
transactions, transfers of nothing whose expiry is the message. `crates/payments/src/named.rs` lists them.

**Test.** `a_named_payment_is_the_transaction_that_earlier_releases_look_for` in `crates/cli/tests/nodes/api/payments.rs`, and
`tests/regression/cases/api/old_command_denies_named_payment.py`.

**Cost.** A second fee for each named payment, and up to five more requests. An earlier release that is given *another spelling* still
does not find the payment: it pays again as it always did, or meets a transfer of nothing and refuses.
