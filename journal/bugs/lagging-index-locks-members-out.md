# F3273: a lagging index locks members out

**Found by** a model-run test of 0.6.0.

**How it showed.** While an archive built its index, members could not read a balance.

**Cause.** Histories that the node held for 5 s filled the places of all reads.

**Fix.** They have places of their own.

**Test.** `tests/regression/run F3273`.
