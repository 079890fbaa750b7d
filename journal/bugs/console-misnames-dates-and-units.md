# F3529: the console misnames a record date and a token's amounts

**Found by** a model-run test of 0.6.0.

**How it showed.** A named record date was called the moment of the proposal. A result in tokens was printed as coins, and a failed call did not say that its tokens came back. "Left in its pot" never refreshed.

**Cause.** The texts were older than record dates and tokens, and the pot was loaded once.

**Fix.** Pages say "record date", give no unit where an interface names none, and refresh the pot.

**Test.** `web/test/present.test.ts` and `web/test/console.test.ts` check the words. The pot and the returned tokens have no test.
