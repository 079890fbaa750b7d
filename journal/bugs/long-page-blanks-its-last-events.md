# F1210: a long page blanks its last events

**Found by** an independent, model-run test of contracts' authors and the clients.

**How it showed.** 83 of 250 equal events had the value `null`.

**Cause.** A page's events share one room for their JSON, and those past it were left undecoded.

**Fix.** The page ends before the first event that finds no room, and the next page begins with it.

**Test.** `tests/regression/run F1210`.
