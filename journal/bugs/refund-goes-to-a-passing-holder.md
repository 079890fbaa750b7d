# F1900: refund goes to a passing holder

**Found by** an independent, model-run test of the fixes of bank runs and record dates.

**How it showed.** A member's cash-out is refunded to another member, who had her address only by a mistaken import.
Ada hands in 300 coins from her own key, and the bank's file is written. She gets a new key, and the sheet
that should say so has a slip: Ben's row has her old address. The treasurer corrects Ben's row with
`--restore`. The bank then returns Ada's payment, and `bank return` gives her 300 coins to Ben, who never had
her key. Her statement calls them returned. With --control the first sheet is right.

**Cause.** `Found::owner` followed whoever last had the request's address, even if they had it only by mistake.

**Fix.** The fix of F1740 had caused this. Coins now go to the address that they came from if that is another member's present one. They follow that member further only if it had come back to them.
Never following them was tried first, and failed F1740's test. If the mistake still stands at the credit, the coins go to Ada's old key.

This rule has since been replaced: see [refunds in doubt](../refunds-in-doubt.md).

**Test.** [`treasury/refund_goes_to_a_passing_holder`](../../tests/regression/cases/treasury/refund_goes_to_a_passing_holder.py).
