# F1430: changed ids are shown as leavers, joiners and new addresses

**Found by** an independent, model-run test of the console.

**How it showed.** Renumbering 1001 to 1003 as 1002 to 1004 read "Joining: 1. Leaving: 1. New addresses: 2", though nobody joined, left or moved.

**Cause.** The page matches an import's rows by id.

**Fix.** None yet.

**Test.** F1430 in `web/test/open-board.test.ts`, which is expected to fail.
