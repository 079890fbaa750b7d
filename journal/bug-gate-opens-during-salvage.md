# F348: the gate opens while a salvage waits

**Found by** an independent, model-run test of the changes to history.

**How it showed.** Only a follower had kept the old blocks, and it was upgraded 50 s after the producers. Those were ready and lacked nothing, so its disk was replaced, and the blocks were gone.

**Cause.** A segment counts as lacking only until the first try fails, the next try is up to 10 minutes away, and a new link does not bring it forward.

**Open.** There was no time. `forgone_segments` was above 0, and so was the follower's own `lacking_segments`. `known-bugs/run F348` showed it in 3 runs of 4. In the other a try came in time.
