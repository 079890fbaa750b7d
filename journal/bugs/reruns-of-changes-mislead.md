# F208: reruns of changes mislead

**Found by** an independent, model-run test of the clients and connectors.

**How it showed.** `approve` called a lapsed `move` done before, since the same move had been made and undone earlier. And a finished `move` or
`officers`, run again, proposed it anew.

**Cause.** One action has one proposal id for a whole term. Neither command looked at the register first.

**Fix.** `approve` first asks the register whether the proposal has lapsed. The two commands send nothing if it is already as they ask.

**Test.** The last two tests in `crates/cli/tests/nodes/treasury/reruns.rs`.

**Cost.** Naming the same officers no longer clears their proposals.
