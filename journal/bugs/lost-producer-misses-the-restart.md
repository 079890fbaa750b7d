# F1234: lost producer misses the restart

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A lost producer that had seen a change become final never learns of the restart that dropped that change.

Five producers change the price. Two have slow disks, so they are the first to see that become final, and the
other three lose power just then. The two are given up, and the three restart the chain. One of the two comes
back. It should stop with status 78, and then follow once it accepts the hash. It does neither: it runs on,
not ready, and its log says nothing of a restart. With --control the power fails before anyone sees the change
final.

**Cause.** It checks the restart's certificate against committees that still hold the overruled one.

**Fix.** Of such a message, only the restart is checked. That alone would stop the node at every start, since its own blocks bring the overruled change back. So it first saves the restart, which takes the change's place once its hash is accepted.

**Test.** [`recovery/lost_producer_misses_the_restart`](../../tests/regression/cases/recovery/lost_producer_misses_the_restart.py).
