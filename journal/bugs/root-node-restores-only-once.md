# F1645: root node restores only once

**Found by** an independent, model-run test of the second fixes of recovery and backups.

**How it showed.** A node runs as root, as in a container, in a home that a user of the host has set up. Its disk is lost,
and `restore` refuses root, so that user restores it. The node runs again, and writes root's files into
that user's folder `chain`. The next `restore` refuses root, though the manual says to run it as the
node's user, and the user whom it names cannot write the data. With --control root has set the home up.

**Cause,** from reading the code. The node's user is told by the owner of `data/chain`, and not by that of its files.

**Fix.** The node's user is the owner of the newest file in `data/chain`.

**Test.** [`recovery/root_node_restores_only_once`](../../tests/regression/cases/recovery/root_node_restores_only_once.py).
