# F2471: two equal counts stand

**Found by** an independent, model-run test of sheets and reruns.

**How it showed.** Two counts below the candidates stand for election, if they are equal.

The secretary's list has a name and a member's number in each row. Below a blank row she has noted that there
are 3 nominations for 3 vacancies. The two equal figures pass for the number of a district, so both labels
become candidates, though the manual says that a count is refused. With --control there are 2 vacancies.

**Cause.** crates/treasury/src/sheet/candidates.rs, Entry::may_be_count: `begins_group` excuses a set-apart count whenever the next row has the same figure (3 nominations, 3 vacancies), even if the figures above are all different; the next row is not set apart, so it stands too.

**Fix.** The fix of [F2394](district-is-taken-for-a-count.md), which caused it, is undone. Two rows with one figure can be a district or two counts, so such a list is refused again.

**Test.** [`treasury/two_equal_counts_stand`](../../tests/regression/cases/treasury/two_equal_counts_stand.py).
