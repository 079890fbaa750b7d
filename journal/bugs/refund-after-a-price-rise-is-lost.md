# F1866: refund after a price rise is lost

**Found by** an independent, model-run test of the fixes of keys and approvals.

**How it showed.** The price rose while a sponsored call waited. It used under 100 units, and took 17,000 from the allowance.

**Cause.** Its reservation was restated at the new price, but its refund was taken off at the old one.

**Fix.** Refunds are restated too. So are top-ups, which pay their call's price.

**Test.** `tests/regression/cases/ledger/refund_after_a_price_rise_is_lost.py`.
