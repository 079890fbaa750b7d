# F3243: after a restore, a mistaken proposal passed the guard of its correction

**Found by** a model-run test of 0.6.0.

**How it showed.** The backup had a proposal that was later revoked and corrected. The bank paid the correction. After the restore an officer who had approved both approved the mistaken one, and wrote its files.

**Cause.** An order that was itself in doubt excused every other doubt, and `bank files` did not ask for doubts.

**Fix.** An order excuses only itself. A doubt ends only if its id was paid before the loss, or has been put back. `bank files` makes the same check. A lossless restart now raises no doubt.

**Test.** [`losses/revived_twin_passes_the_restore_guard`](../../tests/regression/cases/losses/revived_twin_passes_the_restore_guard.py).
