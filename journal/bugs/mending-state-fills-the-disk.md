# F1125: mending damaged state filled the disk

**Found by** an independent, model-run test of storage and resources.

**How it showed.** A lone producer that had used 644 of 1,500 MB filled its disk at every start after one bad sector.

**Cause.** The replay wrote state to free its memory, kept every such root, and never pruned.

**Fix.** Before each write it lets go of all but the listed checkpoints, and afterwards it prunes if that is due.

**Test.** The case `recovery/mending_state_fills_the_disk`, which fails on 0.4.0.
