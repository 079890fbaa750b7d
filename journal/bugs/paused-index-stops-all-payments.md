# F1620: paused index stops all payments

**Found by** an independent, model-run test of the fixes of the console and the clients.

**How it showed.** No member can pay in the console while an archive's index of accounts is behind, though the node is ready.

The node's disk has under 256 MiB free, so the index pauses, as documented, and histories answer 503. The same
holds while an index is first made. A payment's page now looks for a like payment in the history, and without
it shows no Pay button. With --control the disk has room.

**Cause.** The fix of F1402 made the page wait for the account's history, and it forgave only a node that keeps none.

**Fix.** An index that is behind counts as none.

**Test.** [`console/paused_index_stops_all_payments`](../../tests/regression/cases/console/paused_index_stops_all_payments.py).

**Cost.** Meanwhile the page knows only the like payments that its own browser has sent.
