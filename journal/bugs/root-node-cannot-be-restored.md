# F1270: a node that runs as root cannot be restored

**Found by** an independent, model-run test of backups.

**How it showed.** In a folder that a user had made, `restore` refused root, and that user could not read the key.

**Cause.** The folder's owner was taken for the node's user.

**Fix.** The node's user is the owner of `data/chain`, or else of a key that nobody else can read, or else of the home.

**Test.** `tests/regression/run backup/root_node_cannot_be_restored`.

**Cost, and what is left.** None known.
