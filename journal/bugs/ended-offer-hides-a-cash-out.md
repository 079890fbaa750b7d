# F1408: a waiting cash-out cannot be found after `bank stop`

**Found by** an independent, model-run test of the console.

**How it showed.** The request still waited and could be cancelled, but nothing linked to it.

**Cause.** The only link is the button "Cash out", which is drawn only while there is an offer.

**Fix.** None yet.

**Test.** F1408 in `web/test/open-wallet.test.ts`, which is expected to fail.
