# F1417: a `%` in a link's reference gives "There is no such page"

**Found by** an independent, model-run test of the console.

**How it showed.** A shop's link ended in `10%off`. A short Japanese reference is also refused as too many letters.

**Cause.** A route that cannot be decoded is taken for an unknown page.

**Fix.** None yet.

**Test.** F1417 in `web/test/open-wallet.test.ts`, which is expected to fail. It shows only the first of these.
