# F1446: a dividend's terms are never shown

**Found by** an independent, model-run test of the console.

**How it showed.** No page had its rounding, its minimum or the percentage withheld.

**Cause.** The pages use the terms only to check the arithmetic.

**Fix.** The page gives the terms, in the words that the board approved.

**Test.** `web/test/explorer.test.ts`.
