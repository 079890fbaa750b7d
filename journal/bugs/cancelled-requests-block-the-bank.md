# F1135: cancelled requests end all bank runs

**Found by** an independent, model-run test of the treasury.

**How it showed.** After 100,000 of them, every export said that nothing was waiting.

**Cause.** They counted towards a run's limit.

**Fix.** Only those that wait count.

**Test.** `tests/regression/run F1135`.

**Cost.** The cancelled ones are still read, and closing a run costs a few units for each 256 of them.
