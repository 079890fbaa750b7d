# F29: follower gives no old block

The project's own records admitted it.

**How it shows.** A follower gives no old block while no majority is connected, and one took 7 minutes for 1,000 old blocks.

**Cause, as far as known.** It gets old blocks through its upstream or its spares, and may have neither then, as docs/history.md says.

**Test.** It has none yet. A try at one, with two of four producers down for 20 s, did not reproduce it: the follower kept a link and gave the block.

It is open, as there has been no time to try a fix.
