# F2397: restore with new keeps a swap

**Found by** an independent, model-run test of sheets and reruns.

**How it showed.** A mistaken import swapped the accounts of two members whose rows say `new`. The right sheet with `--restore` left them swapped, so one was paid the other's dividend.

**Cause.** `new` keeps a member's present account just as an empty cell does, but `moved::check` looked only at empty cells.

**Fix.** It checks both, so the sheet must state those addresses.

**Test.** [`treasury/restore_with_new_keeps_a_swap`](../../tests/regression/cases/treasury/restore_with_new_keeps_a_swap.py).
