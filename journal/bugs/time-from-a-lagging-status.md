# F320: the chain's time comes from a status that lags

**Found by** an independent, model-run test of the clients, as a lead.

**How it showed.** Through a gateway that gave an old status, not marked stale, `time()` lay before a block that was already final. A vote's date is bounded by that time,
so behind a balancer a later vote could be dated before an earlier one that a node still held. Only the wrong time was reproduced, not the wrong tally.

**Cause.** `/v1/status` ignores a client's demands, and a node that lags calls itself stale only after its window.

**Fix.** Both clients take the time from `/v1/activity`, which meets their demands.

**Cost.** A larger reply, and a second request if the node's record of activity trails its chain.

**Test.** `the_chains_time_is_not_taken_from_a_status_that_lags`, and its like in `web/test/proxies.test.ts`.
