# F6: two payments got one nonce

**Found by** the project's own records.

**How it showed.** Two like payments of one key could be one transaction, and both succeed: about 1 in 3,500 after 100,000 runs,
and 1 in 9,000 after a million `--id` names.

**Cause.** A signer draws one of 2^44 words, and a name's nonce has 52 bits. See [nonces-in-clients.md](../nonces-in-clients.md).

**Fix.** `Client::signer`, in both clients, asks whether its word has been used, and draws again if so. A named payment carries 46
more bits of its name's hash, as the expiry of a transfer of nothing beside it (F185). So the second of two names with one nonce
is refused.

**Test.** `a_name_that_shares_its_nonce_with_another_is_refused_and_not_called_paid` in `crates/cli/tests/nodes/api/payments.rs`,
and `a_word_that_the_key_has_used_is_drawn_again` in `crates/client/src/signer.rs`. TypeScript's second draw has no test.

**Cost, and what is left.** One request for each signer, and a second fee for each named payment, which a key that is too poor for it
leaves out. Signers can still meet if both draw before either's payment is in a block, in
a halt, or if they are made without a client.

**Ended** by a random expiry in both clients and the commands: see [payment-names.md](../payment-names.md). The tests are `like_payments_of_signers_that_drew_one_word_are_two_transactions` and its twin in `web/test/vectors.test.ts`.
