# F27: stalls with no known cause

The project's own records admitted it.

**How it shows.** A producer with a slow disk had not caught up 60 s after a run. 60 producers with followers on one machine stalled for up to 50 s. A slow entry node answered nothing for 14 s. None has a cause on record.

**Cause, as far as known.** Unknown. See [wait.md](wait.md), [followers.md](followers.md) and [spreading.md](spreading.md).

**Test.** It has none yet.

It is open, as there has been no time to try a fix.
