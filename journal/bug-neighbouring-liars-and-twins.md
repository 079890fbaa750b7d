# F36: neighbouring liars and twins

The project's own records admitted it.

**How it shows.** 19 neighbouring liars can stretch the gaps between blocks to about 52 s, which has no test. Two nodes with one key may vote twice for up to 30 slots.

**Cause, as far as known.** Time-outs grow over a run of bad leaders, and a node notices its twin only from votes that come back. See [consensus.md](consensus.md) and [restart.md](restart.md).

**Test.** It has none yet.

It is open, as there has been no time to try a fix.
