# F1060: a link that was paid at the second try is paid again

**Found by** an independent, model-run test of the clients under faults.

**How it showed.** The first try failed in its block, and "Try again" paid. The shop's link went on saying "It was not paid", and paid once more.

**Cause.** "Try again" drew a random link, to which the shop's did not lead.

**Fix.** A link has [a series of nonces](../console-sending.md), whose first is that of 0.4.0. A second try that 0.4.0 made is found in the account's history.

**Test.** "a link that fails in a block" and "what was paid under release 0.4.0" in `web/test/paying.test.ts`, and the case `console/retried_link_is_paid_twice`.

**Cost, and what is left.** A node that is no archive cannot find 0.4.0's second try, and the page says so. The console of a node that still runs 0.4.0 does not know the series.
