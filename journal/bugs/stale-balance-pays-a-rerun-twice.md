# F2022: a stale balance pays a rerun twice

**Found by** an independent, model-run test of the commands and the console.

**How it showed.** A payment without `--id` was run again on another machine, through a follower that was cut off and had missed the deposit which funded it. Both were paid.

**Cause.** Any balance that was too small, even a stale one, passed for a payment that empties its account. Such a payment gets a drawn name, outside its series. The fix of F1905 brought that in.

**Fix.** A payment leaves its series only if a current node shows that the sender has the amount. Otherwise it keeps the series' nonce. A member's then has its mark, which the sponsor may pay for, and a key's has none unless the node shows less than the amount (F2198).
Marking both meant that a key's account could not be emptied in a halt, and marking neither brought F1905 back. That remains for two machines that empty one key's account at once, through nodes that are not current.

**Test.** [`api/stale_balance_pays_a_rerun_twice`](../../tests/regression/cases/api/stale_balance_pays_a_rerun_twice.py).
