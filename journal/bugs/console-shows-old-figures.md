# F109: the console showed old figures as current

**Found by** an independent, model-run test of the web console.

**How it showed.** The overview, an account and a ballot kept old figures with no warning when a read failed while `/v1/status` answered. So did a tab that had been hidden, and pages that were open while their node was restored from a backup.

**Cause.** The banner watched only `/v1/status`, and pages dropped the errors of their loads. A lost view waited 60 s, and nothing compared a final block with an earlier one.

**Fix.** Every load says when its answer is old: after an error, or when the next is 3 s late. The banner counts those, so no page can leave it out. A load is made again after 4 s without an answer, and at once when a tab comes back. The page remembers its highest final block, and says when the node falls below it or has replaced it.

**Test.** `web/test/staleness.test.ts`, and `tests/regression/run F109`.

**Cost.** The banner shows for a moment on return to a hidden tab. After a gap, the page reads one block to compare its hash.
