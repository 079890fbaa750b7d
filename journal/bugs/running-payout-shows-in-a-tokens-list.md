# F3307: a token's list of holders shows the payees of a running payout

**Found by** a model-run test of 0.6.0.

**How it showed.** A contract that went through a token's holders met 5,000 addresses with a balance of 0, and paid for each. They were the payees of a payout that was later cancelled.

**Cause.** Staged credits lie in the tree that the list goes through.

**Fix.** None yet. Passing them for free would be work that nobody pays for, in a first run that cannot be cut. They would need a tree of their own.

**Test.** [`ledger/running_payout_shows_in_a_tokens_list`](../../tests/regression/cases/ledger/running_payout_shows_in_a_tokens_list.py), which is expected to fail.
