# F2031: an emptying payment is repeated elsewhere

**Found by** a reading of the code, while F1905 was being fixed.

**How it showed.** A payment without `--id` empties its account, and cannot print its outcome. Once the account is refilled, a rerun on another machine pays again.

**Cause.** Such a payment may be unable to afford a mark, so it takes a drawn name, which no other machine can look up.

**Fix.** A member's sponsor pays for the mark, which the command had overlooked. So such a payment now has one, and stays in its series. That costs one more read. A sender who pays their own fee is still affected, as [F2330](keys-sweep-is-repeated-elsewhere.md).

**Test.** [`api/emptying_payment_is_repeated_elsewhere`](../../tests/regression/cases/api/emptying_payment_is_repeated_elsewhere.py).
