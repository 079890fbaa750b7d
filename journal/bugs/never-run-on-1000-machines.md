# F38: never run on 1,000 machines

The project's own records admitted it.

**How it shows.** The largest run had 765 machines, for 70 s, on 0.1.0. Release 0.4.0 has run [a short dividend day among 3,000 nodes](../three-thousand-nodes.md#the-run) on 500.

**Cause, as far as known.** No more machines were to be had. See [followers.md](../followers.md).

**Test.** It has none yet.

It is open, as there have been no machines to try it on.
