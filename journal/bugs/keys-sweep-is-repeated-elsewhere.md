# F2330: a key's sweep is repeated elsewhere

**Found by** a reading of the code, while [F2031](emptying-payment-is-repeated-elsewhere.md) was being fixed.

**How it showed.** A key pays all that it holds, less the exact fee, without `--id`, and cannot print the outcome. Once it is refilled, a rerun on another machine pays again.

**Cause.** Such a payment cannot afford a mark, so it takes a drawn name, which no other machine can look up. The same holds for a member whose sponsor does not pay.

**Fix.** Such a payment [needs a name](../emptying-payments.md).

**Test.** [`api/keys_sweep_is_repeated_elsewhere`](../../tests/regression/cases/api/keys_sweep_is_repeated_elsewhere.py).
