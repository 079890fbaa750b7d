# F1094: a restore as root leaves a node that cannot start

**Found by** an independent, model-run test against outside systems.

**How it showed.** The node could not write the restored files, and advised fsck.

**Cause.** They belonged to root.

**Fix.** `restore` and `history forget` refuse to run as root on another user's home. Changing the files' owner afterwards was rejected, since root would follow paths that the other user controls.

**Test.** `tests/regression/run backup/restore_as_root_blames_the_disk`, which shows the bug on 0.4.0.

**Cost, and what is left.** The command must be run as the home's owner.
