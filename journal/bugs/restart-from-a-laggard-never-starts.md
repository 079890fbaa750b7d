# F3217: a chain that is restarted from a laggard's card makes no block

**Found by** a model-run test of 0.6.0.

**How it showed.** The base was a block that its only holder had vouched for and not run. Every node stood at the last block that this one had run.

**Cause.** The holder had no certificate to commit by, and the others asked only for committed blocks.

**Fix.** [The certificates are logged](../vouched-blocks-are-recoverable.md), the base proves its ancestors, and a node that gets no blocks from below fetches them from above.

**Test.** [`recovery/restart_from_a_laggard_never_starts`](../../tests/regression/cases/recovery/restart_from_a_laggard_never_starts.py), and the simulator's `laggards` tests.
