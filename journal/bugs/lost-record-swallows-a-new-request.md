# F1662: lost record swallows a new request

**Found by** an independent, model-run test of the second fixes of approvals and bank runs.

**How it showed.** A restore loses May's run with both its requests. The treasurer gives it up, and settles with Ada and Ben
as the manual says: they pay their coins into the treasury. Next month Ben asks for another sum, and Ada for
her usual 100, with new coins. Her new request has the number and sum of her old one, so June is refused
until May is put back. That cancels Ben's request, and marks Ada's as exported, though no file ever pays it.
With --control Ada asks for 101.

**Cause,** from reading the code. A record knows a request only by its number, address and amount. The fix of F1606 made a given-up record count too, and is kept because a second payment by the bank cannot be undone.

**Fix.** The fund stamps each request with its nonce and the time at which a block first held it, and records hold that stamp. On the modules of 0.4.0 the command asks. See [lost bank runs](../lost-bank-runs.md).

**Test.** [`treasury/lost_record_swallows_a_new_request`](../../tests/regression/cases/treasury/lost_record_swallows_a_new_request.py).
