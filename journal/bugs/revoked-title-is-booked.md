# F1150: revoked title is booked

**Found by** an independent, model-run test of the treasury.

**How it showed.** The books give a payment the title of a proposal that was revoked.

Ann proposes a withdrawal with a wrong title, and revokes it. Both officers then make the payment with no
title. It is booked for good under the wrong one. With --control her first proposal has no title.

**Cause,** from reading the code. The fund never clears a title.

**Fix.** The call that proposes an order sets its title or clears it, and the view gives a title only while the order is pending or paid. Likewise, `pay` no longer takes up the upload of a revoked list, unless the register is unchanged.

**Test.** [`treasury/revoked_title_is_booked`](../../tests/regression/cases/treasury/revoked_title_is_booked.py).
