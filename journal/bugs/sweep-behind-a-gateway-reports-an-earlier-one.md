# F2338: sweep behind a gateway reports an earlier one

**Found by** a reading of the fix of F2208.

**How it showed.** A payment of a key's whole balance reports an earlier one as its own, if no nonce can be read. A job, in a new container each time, passes on all that a key holds. A gateway answers each read of a nonce with 502. Both payments then have the series' first name and no mark, so the second is the first's very transaction.

**Cause.** The check of F2208 went on if its read failed, or if the node had forgotten the nonce's use.

**Fix.** It goes on only if the nonce is unused, or the node itself says that it is not current. So such a payment now fails while no node can be asked.

**Test.** [`api/sweep_behind_a_gateway_reports_an_earlier_one`](../../tests/regression/cases/api/sweep_behind_a_gateway_reports_an_earlier_one.py).
