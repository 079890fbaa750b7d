# F1542: retired keys can fool a new node, and any node an audit

**Found by** the project's own records, which admitted it.

**How it showed.** A founder who had left went on from an old backup. A new node with that seed showed a payment that the true chain never had. `audit` without `--genesis` also passed another chain.

**Cause.** `node` and `genesis join` take no recent committee to start from, and `audit` trusts the node's genesis by default.

**Fix.** None yet.

**Test.** `tests/regression/run F1542`, which is expected to fail.
