# F1408: a waiting cash-out cannot be found after `bank stop`

**Found by** an independent, model-run test of the console.

**How it showed.** The request still waited and could be cancelled, but nothing linked to it.

**Cause.** The only link is the button "Cash out", which is drawn only while there is an offer.

**Fix.** The link shows while the member has any cash-out.

**Test.** `web/test/wallet.test.ts`.
