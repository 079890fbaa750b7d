# W1: cancel test accepts either result

The project's own records admitted it.

**How it shows.** The TypeScript test of a cancel in a halt accepts either result.

**Cause, as far as known.** `web/test/cancel.test.ts` was loosened after it failed, in commit 992d0cb, and never tightened again.

**Test.** It has none yet.

It is open, as there has been no time to try a fix.
