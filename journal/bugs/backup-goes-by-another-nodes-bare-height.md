# F3309: `backup --api` exits 0 with a copy that lacks final blocks

**Found by** a model-run test of 0.6.0.

**How it showed.** A follower that had not joined a restart was backed up against a healthy producer, and a follower that was cut off against itself. Both succeeded.

**Cause.** The command compared bare heights, and took the named node's word however old it was.

**Fix.** Both nodes must be on one timeline, and the named one must give a final height that is newer than the command. Only a producer's older word will do, for a halt, and the output then says that the backup may not be current.

**Test.** [`backup/backup_goes_by_another_nodes_bare_height`](../../tests/regression/cases/backup/backup_goes_by_another_nodes_bare_height.py).
