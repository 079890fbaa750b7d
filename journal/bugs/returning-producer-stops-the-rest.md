# F1644: returning producer stops the rest

**Found by** an independent, model-run test of the second fixes of recovery and backups.

**How it showed.** A producer that comes back from repair stops all the others at once, and the chain does not go on again.

One producer of four is down. Each of the others has one bad sector among dormant accounts, and no two have
the same. When the fourth is back, its sync runs each into its sector. All three stop.
Restarted as their logs say, they take the old state of the fourth and stay there. With --control only the
first has a bad sector.

**Cause,** from reading the code. Serving a sync probably bypasses `can_mend_state`, which also counts peers whose state is old or damaged.

**Fix.** None has been tried yet.

**Test.** [`mends/returning_producer_stops_the_rest`](../../known-bugs/cases/mends/returning_producer_stops_the_rest.py), which is expected to fail.
