# F271: a refused payment kept its name

**Found by** following a lead of an independent, model-run test of the clients.

**How it showed.** `transfer --id "rent May"` was refused for lack of coins, and cost a fee. `rentMay` was then refused as used, though nothing had been paid.
The name as it was first written still worked.

**Cause.** The transfer of nothing that reserves a spacing was sent before anything looked at the balance.

**Fix.** It is sent only if the key holds more than the amount and that fee.

**Test.** `a_payment_that_is_refused_for_want_of_money_leaves_its_name_free` in `crates/cli/tests/nodes/api/payments.rs`.

**Cost, and what is left.** One read. A payment that is cancelled, or runs short after that, still keeps its spacing, and the error says to repeat it as written.

## Two leads that were no bugs

- **The note of a payment that overspent blocks its rerun.** It does, if the node refused the payment beside the key's other pending ones. But a proxy may
  have left a copy elsewhere, which is paid when money comes again. The error names `cancel --nonce` and `--id`, and either ends it.
- **`audit` makes the move anew for each old block with a payment.** It does, to read the dividend with the present module, and its verdict is right.
  With 30,000 members and 31 dividends of 0.2.0, it took 1.0 s where that release's took 0.7 s.
