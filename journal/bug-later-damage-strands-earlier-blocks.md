# F360: later damage strands earlier blocks

**Found by** an independent, model-run test of the changes to history.

**How it showed.** One segment of a follower's backup was damaged. The restored producers got none of the sound ones before it, though the follower served them.

**Cause.** Salvage follows headers down from a known block, so it needs every later segment that has no seal.

**Open.** No fix fits the present format. A header names only its parent, and a block that has left the log has no certificate. With one header gone and no seal,
nothing signed leads to the blocks before it. Running them from the genesis shows only that they are some valid chain, so a lone peer could put its own in the place of the real one.
A fix needs a backup that keeps a final certificate with each segment, and a request for it. `known-bugs/run F360` shows it.
