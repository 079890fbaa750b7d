# F2341: like list is paid again unwarned

**Found by** an independent, model-run test of a treasurer's year.

**How it showed.** The same list is paid twice with no warning, if its second approval is given in the console. The clerk proposes the refund, and later, unsure of that, proposes the same file under another id. Nothing is paid yet, so the command does not warn. The officer approves the first. `treasury proposals` and `approve` would now say "This pays AGAIN" of the second, but its page in the console says nothing of it.

**Cause.** Only the commands have that warning, in slips.rs, and it counts only lists that have been paid.

**Fix.** The page names a like list that is paid or under way, and [takes a second look](../true-figures-in-the-console.md) if one appears while it is open. It refuses an id that looks like one under way.

**Test.** [`treasury/like_list_is_paid_again_unwarned`](../../tests/regression/cases/treasury/like_list_is_paid_again_unwarned.py), and `web/test/repeats.test.ts`.
