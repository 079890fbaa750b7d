# F1206: `sendAll` refuses what it has sent

**Found by** an independent, model-run test of contracts' authors and the clients.

**How it showed.** For 10,001 calls it threw `Refused`, and all of them ran.

**Cause.** It asked for all outcomes in one request, past the node's limit, and passed that refusal on.

**Fix.** It asks for 10,000 at a time. Any request that fails gives `OutcomeUnknown`.

**Test.** `tests/regression/run F1206`.
