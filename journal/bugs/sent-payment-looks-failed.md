# F1402: a payment that was sent looks as if it failed

**Found by** an independent, model-run test of the console.

**How it showed.** With the network lost just after the request, the card said only "no node answers". The member typed the payment again, and the shop got it twice.

**Cause.** Nothing recorded that it had been signed, and each use of the form drew a new link.

**Fix.** The payment is [noted before it is sent](../console-sending.md), and its page says "This may have been paid", also after a reload. Another link with the same terms names that payment, and needs a press of "Pay it a second time".

**Test.** The last five tests of `web/test/paying.test.ts`. One cuts the network and reloads at each request of a payment.

**A wrong guess.** At first "Pay it a second time" silenced every warning, and so hid a second payment that was in doubt. It now answers only for the payment that the page named.

**Cost, and what is left.** An unpaid link reads the account's history every second, and offers no button while an archive's index lags. A payment that is typed again with another reference is not recognised.
