# F3230: a return of 300 kronor was paid again as 300 euros

**Found by** a model-run test of 0.6.0.

**How it showed.** The treasurer paid a return at a corrected account, and left out `--currency`.

**Cause.** Each payout guessed its currency anew from the paying account.

**Fix.** A payout's currency defaults to that of the cash-outs on offer, or else of the last payout, and any other is refused when it is proposed or approved. A return keeps that of its payout. If no earlier record is at hand, the command asks for `--currency`.

**Test.** [`bank/repaid_return_changes_currency`](../../tests/regression/cases/bank/repaid_return_changes_currency.py).
