# F2430: one 503 ends a like payment

**Found by** the test `api::gateways::a_limit_on_the_rate_of_requests_only_costs_time`, on a busy machine.

**How it showed.** A second like transfer without `--id` failed with "the gateway answers 503", behind nginx's limit on the rate of requests. Nothing was sent.

**Cause.** `next_name` looks for the end of a series without patience, so that a node which is not current holds nobody up. It then read the last payment with that same client, where a failure is fatal.
On a quiet machine the first search already meets the limit and gives up, so only a slow one reached the second read.

**Fix.** Everything after the search waits as other reads do. My first guess was the latest change of that function, but the code before it fails too.

**Test.** [`api/one_503_ends_a_like_payment`](../../tests/regression/cases/api/one_503_ends_a_like_payment.py).
