# F283: `balance` showed an old balance, unmarked

**Found by** an independent, model-run test of the clients and connectors.

**How it showed.** Through a node that was just back from a cut, or behind a balancer, `balance` lacked a payment that was final before the command began, and did not say `STALE`.

**Cause.** If its first request finds the node stale, a command that only shows things stops demanding an age, and counts on the node's mark. But a node that has come back within the window marks nothing.

**Fix.** Such a command reads each reply's age. If that reaches back before the command began and there is no mark, it asks again and demands the age.

**Cost.** One more request in that case.

**Tests.** `a_node_that_is_a_little_behind_and_marks_nothing…` in `crates/client/tests/balances.rs`, and `tests/regression/run F283`.
