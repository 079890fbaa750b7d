# F430: without finality, the console takes only one vote

**Found by** an independent, model-run test, as a lead that was seen once.

**How it showed.** With three of five producers, the vote form stayed disabled after one vote, until finality came back or the page was reloaded.

**Cause.** A tab counted a transaction as being sent until it was final, or waited in a line.

**Fix.** It is no longer being sent once it has ended in a confirmed block. The tab still follows it, and sends it again if a fork drops it. The button that cancels goes by the same rule.

**Test.** `a vote that is not final can be changed` in `web/test/finality.test.ts`.

**Cost.** None.
