# F1266: the advice to change `backup.to` does not work

**Found by** an independent, model-run test of backups.

**How it showed.** The refusal of `--trust-disk` said to change or remove `backup.to`. With a new place it gave the same refusal.

**Cause.** The guard had come to demand a manifest, and the advice was older.

**Fix.** The refusal stays, since nothing tells a new place from an unmounted volume. The advice is to remove `backup.to` for that start, and to name a new place for a later one. Trusting a missing folder beside the home was rejected: a rebuilt machine may lack a mount point such as `/backups`.

**Test.** `tests/regression/run backup/new_place_refuses_trust_disk`. It follows the advice that the refusal gives, and demands that a new backup then begins.

**Cost, and what is left.** The producer has no backup until its next start.
