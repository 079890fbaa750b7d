# F1269: a partial restore drops sound blocks

**Found by** an independent, model-run test of backups.

**How it showed.** With blocks 304 to 323 lost, `restore --partial` ended at block 64.

**Cause.** Only the certificates of checkpoints, of the log's end and of the manifest were tried as the last block.

**Fix.** The last certified block before each gap is tried too.

**Test.** `tests/regression/run backup/partial_restore_drops_sound_blocks`.

**Cost, and what is left.** One more certificate is checked for each gap.
