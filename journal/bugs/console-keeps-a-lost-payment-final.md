# F3523: the console keeps a lost payment final

**Found by** a model-run test of 0.6.0.

**How it showed.** After a restart that lost blocks, an open tab went on showing "succeeded, final", called the node behind, or went blank. After a reload no page said that blocks were lost.

**Cause.** The console guessed a rollback from heights and hashes, and took any refusal for "kept".

**Fix.** A new timeline loads every page anew. A banner names the restart for about a week, and a page that finds nothing says that it may have been lost.

**Test.** `web/test/staleness.test.ts`.
