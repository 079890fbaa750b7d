# F1023: a failed backup disk keeps a producer from starting

**Found by** an independent, model-run test of backups.

**How it showed.** With an I/O error on the backup's folder, the node exited with status 78.

**Cause.** The start resolved the folder's path, to see that it lay outside `data`.

**Fix.** The start compares only the names. The backup's own thread resolves them, and tries again every second.

**Test.** `tests/regression/run backup/failed_backup_disk_stops_node`, which shows the bug on 0.4.0. It now creates the folder first, as the manual says.

**Cost, and what is left.** None.
