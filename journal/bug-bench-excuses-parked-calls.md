# W4: bench excuses parked calls

The project's own records admitted it.

**How it shows.** The bench excuses ordinary calls that are parked when computations start, and retries transfers that were refused.

**Cause, as far as known.** docs/ledger.md promises that such calls are never parked, and the bench was loosened when they were. Its retries hide F8.

**Test.** It has none yet.

It is open, as there has been no time to try a fix.
