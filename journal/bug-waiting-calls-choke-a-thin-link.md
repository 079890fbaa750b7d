# F25: waiting calls choke a thin link

The project's own records admitted it.

**How it shows.** A crowd of waiting calls chokes a follower's link of 0.5 Mbit/s for good.

**Cause, as far as known.** Below 2 Mbit/s the least window, of 256 KiB, is itself seconds long. See [second-holders.md](second-holders.md).

**Test.** It has none yet.

It is open, as there has been no time to try a fix.
