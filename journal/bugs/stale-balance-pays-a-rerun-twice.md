# F2022: a stale balance pays a rerun twice

**Found by** an independent, model-run test of the commands and the console.

**How it showed.** A payment without `--id` was run again on another machine, through a follower that was cut off and had missed the deposit which funded it. Both were paid.

**Cause.** Any balance that was too small, even a stale one, passed for a payment that empties its account. Such a payment gets a drawn name, outside its series. The fix of F1905 brought that in.

**Fix.** A payment leaves its series only if a current node shows that the sender has the amount. Otherwise it keeps the series' nonce, with no mark.
A first try gave it the mark instead, and an existing test showed that an account could then not be emptied in a halt.

**Test.** [`desks/stale_balance_pays_a_rerun_twice`](../../known-bugs/cases/desks/stale_balance_pays_a_rerun_twice.py).
