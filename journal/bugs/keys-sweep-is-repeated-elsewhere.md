# F2330: a key's sweep is repeated elsewhere

**Found by** a reading of the code, while [F2031](emptying-payment-is-repeated-elsewhere.md) was being fixed.

**How it showed.** A key pays all that it holds, less the exact fee, without `--id`, and cannot print the outcome. Once it is refilled, a rerun on another machine pays again.

**Cause.** Such a payment cannot afford a mark, so it takes a drawn name, which no other machine can look up. The same holds for a member whose sponsor does not pay.

**Why it stays open.** Without a mark, two machines that use the series' name sign the same bytes, and both report one payment (F1905). Asking for `--id` would end both faults, but breaks each script that empties a key by the documented fee, even on its first run.

**Test.** [`api/keys_sweep_is_repeated_elsewhere`](../../tests/regression/cases/api/keys_sweep_is_repeated_elsewhere.py), which is expected to fail.
