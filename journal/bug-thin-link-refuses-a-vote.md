# F363: a thin link and a wrong clock refuse a vote

**Found by** an independent, model-run test of the changes to the commands.

**How it showed.** At 100 kbit/s, with a clock 60 s slow, every vote failed with "the node was slow", and nothing was sent.

**Cause.** The fix of F320 takes the chain's time from `/v1/activity`, whose 128 blocks must come within the 2 s that a vote's reads may take.

**Open.** There was no time. It needs a smaller reply that is dated as surely. `known-bugs/run F363` shows it.
