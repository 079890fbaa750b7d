# F1425: nobody is told whether a proposal about a ballot was carried out

**Found by** an independent, model-run test of the console.

**How it showed.** After the last approval the page said that it was revoked, had lapsed or had been carried out.

**Cause.** The page does not look up the fate of a ballot's proposal.

**Fix.** The page asks each contract's view `fate`. The ballots of 0.4.0 have none, and the page then says that nothing is recorded.

**Test.** `web/test/proposals.test.ts`.
