# F3275: members share a limit behind a balancer

**Found by** a model-run test of 0.6.0.

**How it showed.** One visitor's requests had all others refused.

**Cause.** The gateway stopped at a forwarded address with a port, and the nginx file overwrote the balancer's header.

**Fix.** The gateway reads a port, and nginx appends to the header.

**Test.** `tests/regression/run F3275`.
