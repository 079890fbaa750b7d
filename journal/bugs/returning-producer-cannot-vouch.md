# F3290: a producer that returns 200 blocks behind cannot vouch

**Found by** a model-run test of 0.6.0.

**How it showed.** Finality needed a slow producer that had been away for 200 blocks. Nothing was final for 38 s after its return, until it had run about 100 of them.

**Cause.** It may vouch for 256 blocks that it has only logged, but it fetched headers only up to 64 blocks ahead of its execution.

**Fix.** A producer fetches headers as far ahead as it may vouch. Finality then returned within 2 s.

**Test.** [`limits/returning_producer_cannot_vouch`](../../tests/regression/cases/limits/returning_producer_cannot_vouch.py), and `one_that_comes_back_200_blocks_behind_vouches_before_it_has_run_them` in the simulator.
