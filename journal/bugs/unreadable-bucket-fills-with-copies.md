# F1271: a bucket that refuses reads fills with copies

**Found by** an independent, model-run test of backups.

**How it showed.** A chain of 4 MiB put 121 MiB there in a minute.

**Cause.** Each repair counted as damaged in the next check, a second later.

**Fix.** A check first reads back the last manifest. Until that works, only another manifest is sent. A state is not sent over an unreadable list until a check has called that list damaged. While each check finds new damage, the pause doubles.

**Test.** `tests/regression/run backup/unreadable_bucket_fills_with_copies`.

**Cost, and what is left.** After repeated damage the metric may stay 0 for up to an hour, unless the node is restarted. A bucket that refuses only the lists still gains a copy at each check, and those copies are not deleted until a start finds the lists sound.
