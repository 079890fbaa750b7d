# F1644: returning producer stops the rest

**Found by** an independent, model-run test of the second fixes of recovery and backups.

**How it showed.** A producer that comes back from repair stops all the others at once, and the chain does not go on again.

One producer of four is down. Each of the others has one bad sector among dormant accounts, and no two have
the same. When the fourth is back, its sync runs each into its sector. All three stop.
Restarted as their logs say, they take the old state of the fourth and stay there. With --control only the
first has a bad sector.

**Cause.** Damage that a peer's read met failed its job, which stopped the node at once. A start then dropped every state that was not whole, and could only fetch a whole one.

**Fix.** See [mending](../mending.md). A peer's read only notes the damage, and a producer stops only beside a majority that has caught up, and in its turn. If all stop even so, each fetches its lost chunks from the others.

**Test.** [`recovery/returning_producer_stops_the_rest`](../../tests/regression/cases/recovery/returning_producer_stops_the_rest.py).
