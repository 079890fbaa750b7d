# F2044: a payment that a freeze has denied can never be made

**Found by** an independent, model-run test of the commands and the console.

**How it showed.** A block denied a member's payment because the account had just been frozen. After the thaw, neither the payment's name nor its link could ever be paid.

**Cause.** A denial barred the transaction's id for good, but used no nonce. Clients go on to a name's next attempt only once the last one's nonce is used, so they signed the barred bytes again.

**Fix.** A transaction that is denied only because its account is frozen uses its nonce. Its key is one of the account's, which could have used any nonce before the freeze.
A large one whose nonce was used already has a cause of its own, so a receipt still says whether it used its nonce.

**Test.** `dropping_another_key_waits_and_that_key_can_object` in the ledger, and the cases `treasury/denied_name_can_never_be_paid` and `console/denied_link_can_never_be_paid`.
