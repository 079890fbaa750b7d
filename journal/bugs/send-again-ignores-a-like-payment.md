# F1621: send again ignores a like payment

**Found by** an independent, model-run test of the fixes of the console and the clients.

**How it showed.** The page calls it safe to send a payment again, and pays twice if the same bill has been paid since.

A member types a payment on their phone, whose connection fails before the request arrives. They type the
same address, amount and reference on their laptop, which knows of no earlier try, and pay. Back on the phone,
the reloaded page says "It is safe to send it again", and nothing of the final like payment, though the node
is an archive. One press pays twice. With --control the phone only reviews the payment, and then it warns.

**Cause.** The warning of a like payment was shown only while the link had no try in doubt.

**Fix.** A final like payment stands in place of the button until the link itself is paid.

**Test.** [`console/send_again_ignores_a_like_payment`](../../tests/regression/cases/console/send_again_ignores_a_like_payment.py).
Its set-up broke in 6 of 54 runs: the browser let an intercepted retry through when the page reloaded, so the phone's payment was not lost,
and both pages rightly said that it was made. The loss is now made inside the page, and 48 of 48 runs passed.

**Cost.** The page then hides its own try until the member has chosen to pay a second time.
