# F1092: one lost request ends a restore

**Found by** an independent, model-run test against outside systems.

**How it showed.** With one request in 40 lost, or 3 s of throttling, three restores in a row failed.

**Cause.** A time-out was never repeated, and other failures only for half a second.

**Fix.** Every read is repeated for a minute, or for 12 s if the bucket has never answered.

**Test.** `tests/regression/run backup/one_hiccup_ends_a_restore`, which shows the bug on 0.4.0.

**Cost, and what is left.** A bucket that is down is reported that much later.
