# F1435: a withdrawn ballot is listed as closed

**Found by** an independent, model-run test of the console.

**How it showed.** It looked as if it waited for its tally. Smaller faults came with it: an election does not say how many seats it had, and the board's page lists no pending upgrade.

**Cause.** The badge knows only open, closed and tallied.

**Fix.** The badge says so, and an election's page gives its seats. A pending upgrade is still not listed.

**Test.** `web/test/explorer.test.ts`.
