# F1020: a backup leaves out blocks that have come back

**Found by** an independent, model-run test of backups.

**How it showed.** Given-up blocks had been restored to all producers. A new continuous backup had the hole for good.

**Cause.** Before any peer had been heard, none seemed to hold them.

**Fix.** A block is skipped only while the node is ready. The scrubber also fills any hole whose blocks the node or the producers hold again.

**Test.** `tests/regression/run backup/continuous_backup_skips_found_blocks`, which shows the bug on 0.4.0.

**Cost, and what is left.** A backup waits at a gap while its node is not ready.
