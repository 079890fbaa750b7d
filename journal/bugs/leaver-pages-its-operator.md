# F1090: leaver pages its operator

**Found by** an independent, model-run test of outside services, formats and devices.

**How it showed.** A producer is removed as the manual says, and keeps running as a follower. The shipped alerts page at once,
and say that its key.json is not the one in the genesis. With --control the change is of a price.

**Cause.** The alert's rule does not know that a producer can leave.

**Fix.** The metric `marrowgate_removed` is 1 at a node whose key has lost its seat, and the alert excepts such a node.

**Test.** [`network/leaver_pages_its_operator`](../../tests/regression/cases/network/leaver_pages_its_operator.py).
