# F1031: a slow link cannot restore

**Found by** an independent, model-run test of backups.

**How it showed.** At 4 Mbit/s `restore` said that the bucket had not answered.

**Cause.** Eight reads shared the link, and each had a fixed deadline.

**Fix.** A read times out only when no byte has come for 10 s, and is repeated.

**Test.** `tests/regression/run backup/slow_bucket_cannot_be_restored`, which shows the bug on 0.4.0.

**Cost, and what is left.** None.
