# F1030: `restore` takes a forged certificate

**Found by** an independent, model-run test of backups.

**How it showed.** `verify` said sound, the restored producer served the certificate, and `audit` failed.

**Cause.** Only the certificates of checkpoints and of the last block were checked.

**Fix.** `verify` fails on any false one that a restore could log. `restore` leaves it out, since the block is proved by its descendants.

**Test.** `tests/regression/run backup/restore_takes_forged_certificate`, which shows the bug on 0.4.0.

**Cost, and what is left.** Both check a quorum's signatures for each logged block.
