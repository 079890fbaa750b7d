# F1064: the till takes a stale page

**Found by** an independent, model-run test of the connectors.

**How it showed.** At an archive that was cut off, `--once` ended well with a final payment unbooked.

**Cause.** The till neither demanded an age nor read `stale`.

**Fix.** It sends `max_age_ms=0`, and prints the node's reason while it waits.

**Test.** `tests/regression/run F1064`.

**Cost.** The till books nothing while its node is cut off or the chain has stopped.
