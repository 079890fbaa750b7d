# F1055: a cancelled payment is called paid

**Found by** an independent, model-run test of the clients under faults.

**How it showed.** After `cancel --nonce`, the page said "You have paid this", and the shop had nothing.

**Cause.** The page took the success of whatever had used the nonce for the payment's. A cash-out's page did the same.

**Fix.** `seriesOf` counts a nonce as done only if its own transaction did what was meant. Comparing nonces is not enough, since a cancel may name its own.

**Test.** "a cancelled payment is not called paid" in `web/test/paying.test.ts`, and the case `console/cancelled_link_is_called_paid`.

**Cost, and what is left.** A paid link takes one more request.
