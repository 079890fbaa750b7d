# F1425: nobody is told whether a proposal about a ballot was carried out

**Found by** an independent, model-run test of the console.

**How it showed.** After the last approval the page said that it was revoked, had lapsed or had been carried out.

**Cause.** The page does not look up the fate of a ballot's proposal.

**Fix.** None yet.

**Test.** F1425 in `web/test/open-board.test.ts`, which is expected to fail.
