# W1: cancel test accepts either result

**Found by** the project's own records.

**How it showed.** The TypeScript test of a cancel in a halt accepted either result.

**Cause.** It was loosened after it failed, in commit 992d0cb. The failure was F78.

**Fix and test.** With F78 fixed, `web/test/cancel.test.ts` demands that the cancel wins.

**Cost.** None.
