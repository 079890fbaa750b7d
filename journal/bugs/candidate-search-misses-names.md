# F1434: "Find a candidate" misses real names

**Found by** an independent, model-run test of the console.

**How it showed.** `soren` did not find Søren, nor `weiss` Weiß.

**Cause.** The search only strips the accents that Unicode decomposes.

**Fix.** The search also folds the letters that Unicode does not take apart, and drops punctuation.

**Test.** `web/test/explorer.test.ts`.
