# F1257: an import cannot resume after a change of parameters

**Found by** an independent, model-run test of the fixes of imports, lists and bank runs.

**How it showed.** The same sheet made a new proposal, and the register stayed half loaded.

**Cause.** Only today's cut and the first release's were tried.

**Fix.** The cut of the published chunks is tried too. An import that needed one approval publishes none, but that officer's rerun replaces it at once.

**Test.** `tests/regression/run F1257`.

**Cost.** A sheet that does not resume by today's cut reads the published chunks.
