# F2831: no secret election vote by command goes through a gateway

**Found by** an independent, model-run test of the gateway, before its release.

**How it showed.** Voters and trustees were told that the gateway has no such route.

**Cause.** Before a call of more than a first run's units, the commands read the waiting computations to choose a tip. A gateway does not show those.

**Fix.** At a gateway the commands choose no tip.

**Test.** `a_secret_ballot_runs_through_the_gateway_and_only_its_trustees_get_the_record`.
