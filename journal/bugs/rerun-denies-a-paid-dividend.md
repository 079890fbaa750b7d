# F137: a rerun denied a paid dividend

**Found by** an independent, model-run test of the operators' and officers' tools.

**How it showed.** Run again, a paid dividend failed with "too few coins", and did not say that it was paid.

**Cause.** The command signed a new call, which prepaid the whole payout, to have the fund say that it was done.

**Fix.** It reads the fund's `payment` view, and prints the transaction that paid, with `already_done`. If the node no longer knows that transaction, it prints the payment alone.

**Test.** `the_last_approval_gives_its_result_again_and_needs_no_coins_for_that`, and `tests/regression/run F137`.

**Cost.** None. A rerun no longer pays a fee.
