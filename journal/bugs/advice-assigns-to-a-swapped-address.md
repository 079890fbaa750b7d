# F2322: the advice assigns to a swapped address

**Found by** an independent, model-run test of refunds in doubt.

**How it showed.** The manual said to take the member's address from their statement. While the slip stood, that was Ben's key, which got the coins.

**Cause.** The fund trusted the very register whose mistake had raised the doubt.

**Fix.** Any address but the one that asked must never have been another member's. The manual and the command say to correct the register first, and to ask the member. See [refunds in doubt](../refunds-in-doubt.md).

**Test.** [`treasury/advice_assigns_to_a_swapped_address`](../../tests/regression/cases/treasury/advice_assigns_to_a_swapped_address.py).
