# F1056: the chain's terms are read stale

**Found by** an independent, model-run test of the connectors.

**How it showed.** Behind a balancer, `chain()` gave an old price and a new one in turn. Through a follower that was cut off, `chain approve` denied a final proposal.

**Cause.** `/v1/chain` is served by any node, and both clients took its answer as current.

**Fix.** `chain()` first learns a current height from a route that takes demands, and accepts no answer below it. `chain show` marks what a stale node says. Making the route itself honour demands was rejected: the released commands send demands when they read the parameters, so their `cancel` would stop working through a node that is cut off. `params()` and the check of funds still take any node's parameters, as does a TypeScript client with `allowStale`.

**Test.** `tests/regression/run F1056`.

**Cost.** One more request for each `chain()`.
