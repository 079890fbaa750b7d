# F35: connections take gigabytes

The project's own records admitted it.

**How it shows.** 20,000 API connections can take 2.2 GB, and a 4 MiB message can swell to tens of MB before it is refused.

**Cause, as far as known.** Each connection may hold 100 KB of buffers. See [connections.md](connections.md).

**Test.** It has none yet.

It is open, as there has been no time to try a fix.
