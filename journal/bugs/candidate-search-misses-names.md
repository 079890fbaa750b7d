# F1434: "Find a candidate" misses real names

**Found by** an independent, model-run test of the console.

**How it showed.** `soren` did not find Søren, nor `weiss` Weiß.

**Cause.** The search only strips the accents that Unicode decomposes.

**Fix.** None yet.

**Test.** F1434 in `web/test/open-explorer.test.ts`, which is expected to fail.
