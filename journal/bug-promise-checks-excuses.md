# W5: promise check's excuses

The project's own records admitted it.

**How it shows.** The promise check excuses a snapshot's double votes, the refusal of a newly funded key and gaps in a doomed node's history. It covers no liars, overload, upgrade, full disk or wrong clock.

**Cause, as far as known.** The first two are F2 and F15.

**Test.** It has none yet.

It is open, as there has been no time to try a fix.
