# F2341: like list is paid again unwarned

**Found by** an independent, model-run test of a treasurer's year.

**How it showed.** The same list is paid twice with no warning, if its second approval is given in the console. The clerk proposes the refund, and later, unsure of that, proposes the same file under another id. Nothing is paid yet, so the command does not warn. The officer approves the first. `treasury proposals` and `approve` would now say "This pays AGAIN" of the second, but its page in the console says nothing of it.

**Cause.** Only the commands have that warning, in slips.rs, and it counts only lists that have been paid.

**Fix.** None has been tried yet.

**Test.** [`treasury/like_list_is_paid_again_unwarned`](../../tests/regression/cases/treasury/like_list_is_paid_again_unwarned.py), which is expected to fail.
