# F157: a transfer that was refused as `cannot_pay` was paid

**Found by** an independent, model-run test of the clients, commands and sheets.

**How it showed.** A balancer repeated a stored transfer at a node where the key had another pending. The command said "too few
coins", and its rerun paid a second time.

**Cause.** Both clients took `cannot_pay` for a fault that every node would find, though it depends on one node's pool.

**Fix.** A node adds `retry_after_ms` if the sender's balance alone would have paid, and both clients then call the outcome
unknown. A block may still come between the two copies, so `transfer` also keeps its note after any `cannot_pay`, and its rerun
signs the very same transaction.

**Test.** `a_sender_who_is_short_only_by_what_one_node_holds_is_told_so` in `api/freshness.rs` and
`a_transfer_that_was_refused_for_want_of_money_is_the_same_transaction_when_it_is_run_again` in `api/payments.rs`, both under
`crates/cli/tests/nodes`, and a case of `crates/client/tests/refusals.json`.

**Cost, and what is left.** A payment that overdraws beside a pending one ends as unknown even with no proxy. A program on either
client can still get a plain refusal if the block that spends the money comes between a proxy's two tries.

The fix of [F186](cannot-pay-after-a-block-is-paid.md) has replaced this one.
