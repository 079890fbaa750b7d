# F1430: changed ids are shown as leavers, joiners and new addresses

**Found by** an independent, model-run test of the console.

**How it showed.** Renumbering 1001 to 1003 as 1002 to 1004 read "Joining: 1. Leaving: 1. New addresses: 2", though nobody joined, left or moved.

**Cause.** The page matches an import's rows by id.

**Fix.** A leaver and a joiner at one address are one row, with a new id.

**Test.** `web/test/proposals.test.ts`.
