# F1018: after a change, one backup cannot make up for another's state

**Found by** an independent, model-run test of backups.

**How it showed.** A newer backup had lost a state file. With an older sound one, `restore` refused, and `--partial` dropped the newer blocks.

**Cause.** Each backup had to prove the chain's changes from its own state or log, or its certificates counted as false.

**Fix.** A backup keeps its unproved certificates. `Merged::whole` then judges them again by the handovers in every backup's states and blocks. Each keeps the handovers that it proves itself, so that a rival branch is still seen as one.

**Test.** `tests/regression/run backup/change_defeats_merging`, which shows the bug on 0.4.0.

**Cost, and what is left.** A further pass over the blocks, only if no state gives the handovers.
