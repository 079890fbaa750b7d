# F1044: a newcomer that advertised no address kept no marks

**Found by** an independent, model-run test of changes of the chain.

**How it showed.** A chain's only producer had replaced its key. It was rolled back to a snapshot, did not notice, and replaced final blocks.

**Cause.** Only founders and nodes with `peers.advertise` were given places for marks.

**Fix.** Every node is given them. One that never votes leaves an empty file there.

**Test.** The case `recovery/newcomer_keeps_no_marks`, which fails on 0.4.0.
