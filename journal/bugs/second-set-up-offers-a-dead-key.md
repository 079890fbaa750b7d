# F1096: second set up offers a dead key

**Found by** an independent, model-run test of outside services, formats and devices.

**How it showed.** A device has lost its place in an account, and the console says "Set it up again". That page offers the
very key that was taken away, to be scanned or given to the cooperative. No account takes such a key back, so
the board's `replace-key` fails. With --control the browser's data is cleared first.

**Cause.** `NewDevice` trusts the key that it made before.

**Fix.** The API lists an account's former keys, and the page offers none of them.

**Test.** [`console/second_set_up_offers_a_dead_key`](../../tests/regression/cases/console/second_set_up_offers_a_dead_key.py), and `web/test/devices.test.ts`.
