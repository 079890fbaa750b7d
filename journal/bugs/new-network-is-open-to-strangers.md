# F3520: a new network is open to strangers and other logins

**Found by** a model-run test of 0.6.0.

**How it showed.** A stranger's node copied the chain, and another login read the home and both kinds of backup.

**Cause.** Each needed a step of the operator's.

**Fix.** A new home admits only producers, and homes and backups are closed to other logins. See [private by default](../private-by-default.md).

**Test.** `tests/regression/run F3520`.
