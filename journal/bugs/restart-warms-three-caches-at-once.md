# F3218: a start with `--trust-disk` fills three caches at once

**Found by** a model-run test of 0.6.0.

**How it showed.** A node with 3.1 GB of state took 9.5 GB, where a plain start took 3.3.

**Cause.** The card, the join and the node each recovered the disk, and each left a thread that filled a cache of its own.

**Fix.** Only a node that is to run warms its cache.

**Test.** [`recovery/restart_warms_three_caches_at_once`](../../tests/regression/cases/recovery/restart_warms_three_caches_at_once.py).
