# F205: a rerun leaves a recovery half made

**Found by** an independent, model-run test of the clients and connectors.

**How it showed.** The link failed between a recovery's two calls. The last `approve`, run again, said "done before", and the ballots kept their money.

**Cause.** It took the register's call for the whole.

**Fix.** It asks the register's new view `recovery` whether the proposal was the latest one, and sends the second call if the ballots would take it.

**Test.** `tests/regression/run F205`.

**Cost.** Two more requests in such a rerun.
