# F1128: ready while refusing everyone

**Found by** an independent, model-run test of storage and resources.

**How it showed.** While a node makes its index of receipts again it refuses every read and payment, but `marrowgate_ready` is
1.

The index of an archive is lost, and its disk takes 10 ms for a read, which stands in for a long history. The
metric comes from the chain alone, while the status and the health check also ask the index. So no rule of
deploy/alerts.yml can fire, however many hours the node serves nobody. --control keeps the index.

**Cause.** The metric asks only the replica.

**Fix.** The API writes the metric, from the same verdict as the status.

**Test.** [`backup/ready_while_refusing_everyone`](../../tests/regression/cases/backup/ready_while_refusing_everyone.py).
