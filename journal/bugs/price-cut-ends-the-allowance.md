# F1236: price cut ends the allowance

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A cut in the price uses up a member's allowance for the rest of its 30 days.

The default allowance is "20,000 units in 30 days". A member with no coins claims their account, which takes
well under 100 units, and sends some payments, for a tenth of the allowance in all. The operators then lower
`unit_price` from 10 to 1. What the member has spent is kept in money, at the old price, and the allowance is
worked out at the new one. So nothing is left, and they can neither vote nor pay, though the sponsor has
money. With --control the price stays.

**Cause.** Money that was spent at the old price is taken from an allowance at the new one.

**Fix.** Under rules 5 an account notes the price at which its sponsor last paid, and what it has spent of the default allowance is converted to the present price. An account from rules 4 takes the price at the move. An allowance that the board has set is in coins, and stays so. Each sponsored member's row grows by 19 bytes.

**Test.** [`ledger/price_cut_ends_the_allowance`](../../tests/regression/cases/ledger/price_cut_ends_the_allowance.py).
