# F268: a call that is not waited for is called lost

**Found by** an independent, model-run test of the clients and connectors.

**How it showed.** Behind a round-robin balancer, every treasury command with `--wait none` failed with "the node no longer knows it", and every call was made.

**Cause.** After sending, the command looked the transaction up once more, and only the node that took it knew it yet.

**Fix.** It reports what sending returned, as `transfer` does.

**Test.** `tests/regression/run F268`.

**Cost.** None.
