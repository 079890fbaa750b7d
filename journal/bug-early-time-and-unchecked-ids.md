# F18: early time and unchecked ids

The project's own records admitted it.

**How it shows.** After missed slots a released call sees a time that is too early. On a fund of 0.1.0, only 16 old ids are checked for look-alikes.

**Cause, as far as known.** A released call sees the earliest time that its block may have, and an order in the old form has prepaid for no index. See [waiting.md](waiting.md) and [lapsing-approvals.md](lapsing-approvals.md).

**Test.** It has none yet.

It is open, as there has been no time to try a fix.
