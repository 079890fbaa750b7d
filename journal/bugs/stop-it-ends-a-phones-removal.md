# F1403: "Stop it" also ends the removal of a lost phone

**Found by** an independent, model-run test of the console.

**How it showed.** A member was removing a lost phone, and stopped a replacement of keys by the board. The removal ended too, with no message, and the phone could go on paying.

**Cause.** An objection drops every waiting change, and the page lists only those of others.

**Fix.** None yet.

**Test.** F1403 in `web/test/open-wallet.test.ts`, which is expected to fail.
