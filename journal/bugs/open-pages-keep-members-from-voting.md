# F3279: open pages keep members from voting

**Found by** a model-run test of 0.6.0.

**How it showed.** Beside 600 idle first pages, votes failed or took half a minute.

**Cause.** Each view parsed its contract's interface on a new thread, each page asked for ten in 4 s, and votes waited in the same queue.

**Fix.** See [a crowd of open pages](../crowd-of-open-pages.md).

**Test.** `tests/regression/run F3279`, and `web/test/gateway.test.ts`.

**Cost.** At a gateway, a page that nobody touches may be a minute old, and its balance 10 s.
