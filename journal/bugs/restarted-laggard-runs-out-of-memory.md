# F3219: a producer that is restarted while it lags dies at every start

**Found by** a model-run test of 0.6.0.

**How it showed.** It ran all its 140 vouched blocks in memory, saved none, and ran out of memory.

**Cause.** The certificates of those blocks had been only in memory, and the window counted and committed only blocks with their own certificate.

**Fix.** [It logs those certificates](../vouched-blocks-are-recoverable.md), and commits a full window on a descendant's certificate.

**Test.** [`recovery/restarted_laggard_runs_out_of_memory`](../../tests/regression/cases/recovery/restarted_laggard_runs_out_of_memory.py), and the simulator's `laggards` tests.
