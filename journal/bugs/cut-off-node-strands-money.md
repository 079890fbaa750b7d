# F81: a transfer through a cut-off node stranded money

**Found by** an independent, model-run test of the API, the clients and the commands.

**How it showed.** `transfer` paid a treasury's register through a node that was cut off before that treasury was made.

**Cause.** The command took 503 for "no contract", so that transfers could still be sent in a halt.

**Fix.** Refusing every transfer in a halt was the first idea, and would have ended what people rely on. The address itself now
decides. A key's is a point of the curve's prime-order group, and only one hash in 16 is. `Signer::sign` passes over the nonces
that would give a contract such an address. So a cut-off node takes a payment to a key, and any other that it does not know waits
for a current node. A node that is catching up vouches for nothing.

**Test.** `a_node_that_is_cut_off_takes_a_payment_to_a_key_but_none_to_a_register_that_it_has_missed` in
`crates/cli/tests/nodes/api/payments.rs`, and a test in `crates/client/src/signer.rs`. The cases' payees are keys now, where they
were hashes.

**Cost, and what is left.** One deployment in 16 skips a nonce. If an older release's command makes a treasury while the payer's
node is cut off, its register passes one time in 16.

The address no longer decides: see [F187](old-treasurys-register-is-paid.md).
