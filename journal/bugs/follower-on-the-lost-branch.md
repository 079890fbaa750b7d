# F74: after `--trust-disk`, a running follower served the lost branch as current

**Found by** an independent, model-run test of backup, restore, upgrade, audit and alerts.

**How it showed.** The producers were restored from backups older than a follower's window. It stayed ready, and answered `max_age_ms=0` with a
payment that was gone.

**Cause.** It took its upstream's word that the chain had come no further than blocks far below its own, and had deleted the blocks to compare with.

**Fix.** It compares certificates with the hashes that it keeps, and stops. And no node counts the word of a peer whose confirmed block is
earlier than its own final one, which covers data that has no such hashes.

**Tests.** The last two in `cli/tests/nodes/restores.rs`, one for each half, fail without it. The script passes.
