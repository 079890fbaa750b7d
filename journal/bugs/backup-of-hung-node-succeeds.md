# F1232: backup of hung node succeeds

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** `backup` exits with 0 for a running node that does not answer, however far behind that is.

docs/reference/backups.md: "A running node must be current within 10 s", and the backup has "every block that
was final when the command began". A follower is paused, a payment becomes final, and a nightly job backs the
follower up. The command takes a silent API for a stopped node, though the home is locked. It adds a remark
and succeeds, without the payment. With --control the follower is not paused.

**Cause.** Any failure of the API is taken for a stopped node.

**Fix.** A node counts as stopped only if its home's lock is free. Otherwise the command fails, and names `--partial`.

**Test.** [`backup/backup_of_hung_node_succeeds`](../../tests/regression/cases/backup/backup_of_hung_node_succeeds.py).
