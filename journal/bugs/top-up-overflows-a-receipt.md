# F47: top-up overflows a receipt

**Found by** an independent, model-run test of the ledger, the VM, the state and the SDK.

**How it showed.** A top-up panicked the node at every start, if the fee account held nearly 2^128.

**Cause.** A receipt adds the fee for a call's size to its reserve. That fee had come back to the sender, who had reserved it again, so the sum was more than all the money.

**Fix.** The receipt's `fee` and `prepaid` stop at 2^128 - 1, and its refund is worked out by itself. Refusing the top-up was the first idea, and would have changed the root
of a stored block that holds one.

**Test.** `the_fee_account_can_reserve_all_the_money_that_there_can_be` in `crates/ledger/tests/ledger/second_thoughts.rs`.

**Cost.** In that one case the receipt shows less than was paid, by at most the fee for the call's size. Balances are exact.
