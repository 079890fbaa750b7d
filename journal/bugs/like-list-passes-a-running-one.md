# F3301: a like list passes a running one

**Found by** a model-run test of 0.6.0.

**How it showed.** A refund was proposed under two ids. While the first was being paid, neither `treasury proposals` nor `approve` warned of the second, and every member was paid twice.

**Cause.** The commands' warning looked only at lists that had landed. The fix of [F2341](like-list-is-paid-again-unwarned.md) had taught only the console about those under way.

**Fix.** The warning first reads the fund's queue, and then the lists that confirmed blocks have paid, so a payout that ends meanwhile is in one of the two.

**Test.** [`treasury/like_list_passes_a_running_one`](../../tests/regression/cases/treasury/like_list_passes_a_running_one.py).

**Cost, and what is left.** `treasury proposals` reads the queue once for each proposed list. A like list is still paid if the officers go on, since a monthly list may well repeat its figures.
