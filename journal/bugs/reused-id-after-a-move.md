# F200: a reused id after a move

**Found by** the stories of `crates/treasury/tests/model/heritage.rs`.

**How it showed.** 0.1.0 moves a member, corrects their id, moves them again, and gives the old id to a newcomer. After the upgrade the
newcomer has that member's older rows, and their vote in a ballot that is still open, as under 0.1.0 itself. So can someone to whom
0.1.0 passed a key of the member, once the record of that is replaced.

**Cause.** The second move replaced the record of the correction. What is left is exactly the record of a member who was moved
once, beside a newcomer who was moved once.

**Fix, for votes.** No rule can tell the two apart, which
`the_first_release_left_one_record_of_stories_in_which_a_row_is_two_different_members` shows. I first left it open, thinking that to fail safe
would cost every member whom 0.1.0 moved. A second reading showed that for votes it costs only those who were moved after a still open
ballot opened, if an import also began since. They now have no vote in it until the officers `move` them to the old address and back.
The model then found that such a member's key fell to a leaver who had once had it, and that is refused too.

**Test.** `a_move_that_an_import_has_followed_gives_no_vote_until_the_officers_confirm_it` in `crates/treasury/tests/sandbox/heritage.rs`,
and `tests/regression/run F200`. The model's stories excuse a vote no longer for a reused id.

**Cost, and what is left.** Those members need the two moves. A statement pays and counts nothing, and failing safe there would empty
that of every member whom 0.1.0 moved before an import. So the newcomer's still shows the older rows:
`tests/regression/cases/upgrade/reused_id_shows_anothers_dividend.py`. A key that 0.1.0 passed on also still carries its vote, once the record of that is replaced.

**Since rules 4.** The inference above is gone, with its tests. Such a row is unknown until the board links it, as `crates/treasury/tests/sandbox/heritage.rs` shows. See [Calls that carry their context](../calls-with-context.md).

**Still open.** In 0.4.0 a case passed only because it cast the lost vote again. Its strict check is back, and is expected to fail.
