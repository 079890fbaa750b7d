# F1426: an abandoned import is called carried out

**Found by** an independent, model-run test of the console.

**How it showed.** Another sheet had replaced it, and none of its joiners was in the register.

**Cause.** The register counts an import as taken from its approval on, and the page asks only whether some import is unfinished.

**Fix.** The register records that the import was replaced, and the page says so.

**Test.** `web/test/proposals.test.ts`.
