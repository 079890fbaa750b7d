# F1542: retired keys can fool a new node, and any node an audit

**Found by** the project's own records, which admitted it.

**How it showed.** A founder who had left went on from an old backup. A new node with that seed showed a payment that the true chain never had. `audit` without `--genesis` also passed another chain.

**Cause.** Nothing demanded a recent committee to start from, and `audit` trusted the node's genesis by default. A blank producer that had such a hash checked it only for readiness, so it still voted on a false chain.

**Fix.** Nodes, proofs and audits refuse a chain whose seats have changed unless they have a trusted hash, and a recovery ends only once the chain has had it. See [pins](../pins.md), which also says what stays impossible.

**Test.** `tests/regression/run F1542`.
