# F106: a hung disk looked fast

**Found by** an independent, model-run test of backup, restore, upgrade, audit and alerts.

**How it showed.** A disk that had hung for 100 s was shown as syncing in 2 ms, and raised no alert.

**Cause.** The figure was that of the last save that had finished.

**Fix.** A save counts for as long as it has lasted. So does a write of the block log after 2 s, since a vote waits for that first and its save then never begins. A silent producer's last figures are left out, and the alert also fires on 5 s whatever cause the producer names.

**Test.** `a_write_that_votes_wait_for_counts_while_it_hangs`, `deploy/alerts-fast-test.yml`, and `tests/regression/run F106`.

**Cost.** Two locks for each such write.
