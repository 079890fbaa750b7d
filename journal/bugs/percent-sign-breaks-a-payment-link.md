# F1417: a `%` in a link's reference gives "There is no such page"

**Found by** an independent, model-run test of the console.

**How it showed.** A shop's link ended in `10%off`. A short Japanese reference is also refused as too many letters.

**Cause.** A route that cannot be decoded is taken for an unknown page.

**Fix.** A `%` that begins no escape stands for itself. The refusal of a long reference says that fewer of other letters fit.

**Test.** `web/test/wallet.test.ts`.
