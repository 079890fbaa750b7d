# F204: an import is done before it is final

**Found by** an independent, model-run test of the clients and connectors.

**How it showed.** With no finality, `treasury import` run again said `already_done` at once, though it was to wait for final.

**Cause.** It read the confirmed register, found no difference, and never waited.

**Fix.** It waits until what it read is final, as the other commands do.

**Test.** `tests/regression/run F204`.

**Cost.** That rerun needs a key.
