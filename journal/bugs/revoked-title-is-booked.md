# F1150: revoked title is booked

**Found by** an independent, model-run test of the treasury.

**How it showed.** The books give a payment the title of a proposal that was revoked.

Ann proposes a withdrawal with a wrong title, and revokes it. Both officers then make the payment with no
title. It is booked for good under the wrong one. With --control her first proposal has no title.

**Cause,** from reading the code. The fund never clears a title.

**Fix.** None has been tried yet.

**Test.** [`treasury/revoked_title_is_booked`](../../known-bugs/cases/treasury/revoked_title_is_booked.py), which is expected to fail.
