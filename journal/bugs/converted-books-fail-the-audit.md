# F1647: converted books fail the audit

**Found by** an independent, model-run test of the conversion of an index.

**How it showed.** The books of a converted index have an invented memo, and the audit rejects them.

After 16 KiB of events, a callee pays Ann with a memo. In a second call it pays a treasury with none. An
archive lacks a segment for a moment at the upgrade, and so converts its index. Its books now name the
deposit by Ann's memo, and fail the audit as they were printed. With --control no segment is lost.

**Cause,** from reading the code. The audit's replay gives the true memo, and the converted index another.

**Fix.** That of [F1646](conversion-invents-a-memo.md). The conversion also takes the outermost contract's late memo from the old log of events, which is exact.

**Test.** [`backup/converted_books_fail_the_audit`](../../tests/regression/cases/backup/converted_books_fail_the_audit.py).
