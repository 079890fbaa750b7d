# F360: later damage strands earlier blocks

**Found by** an independent, model-run test of the changes to history.

**How it showed.** One segment of a follower's backup was damaged. The restored producers got none of the sound ones before it, though the follower served them.

**Cause.** Salvage follows headers down from a known block, so it needs every later segment that has no seal.

**Open.** There was no time. `known-bugs/run F360` shows it.
