# F1445: looking up an id in a list hides its second row

**Found by** an independent, model-run test of the console.

**How it showed.** A list paid both a leaver and the newcomer who had their id. Only the second was shown, with no hint.

**Cause.** The page searches further only if the present holder has no row under that id.

**Fix.** The page says that an earlier holder's row is found by their address.

**Test.** `web/test/explorer.test.ts`.
