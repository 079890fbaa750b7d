# F200: a reused id after a move

**Found by** the stories of `crates/treasury/tests/model/heritage.rs`.

**How it shows.** 0.1.0 moves a member, corrects their id, moves them again, and gives the old id to a newcomer. After the upgrade the
newcomer has that member's older rows, and their vote in a ballot that is still open, as under 0.1.0 itself. So can someone to whom
0.1.0 passed a key of the member, once the record of that is replaced.

**Cause.** The second move replaced the record of the correction. What is left is exactly the record of a member who was moved
once, beside a newcomer who was moved once.

**Why it is open.** No rule can tell the two apart, which
`the_first_release_left_one_record_of_stories_in_which_a_row_is_two_different_members` shows. Failing safe would take the vote and the
statement from every member whom 0.1.0 moved, wherever an import has followed. Asking for equal shares would do so to each whose shares
changed, and would protect nothing where everyone holds one. Both befall far more members than this does.

**Test.** `known-bugs/run F200`.
