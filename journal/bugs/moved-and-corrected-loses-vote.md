# F193: moved and corrected members lose their vote

**Found by** an independent, model-run test of the treasury's upgrade.

**How it shows.** A member whom 0.1.0 both moved and corrected, in three steps or more, can lose their vote in a ballot that
is still open, and older rows of their statement. They were paid rightly.

**Cause.** 0.1.0 kept only the last id to leave each address, and no order. The next move replaced the record of the correction.

**No rule can give them the row.** "Corrected at A, moved to B, moved to C" leaves the very records of "A's member left, and a
newcomer joined at B, was moved to A by mistake, and then to C". Two members who are each moved, corrected and moved leave the same
records whichever became which. Equal shares are no proof where everyone holds one. So the row stays unclaimed.

**What was fixed.** The documented remedy, a `move` to the row's address and back, did not work for them: the row was looked up
only by id, and the register refused an address that was retired under the older id. It now accepts one whose id the record leads
nowhere, and notes the address in the member's `Past`, which is then enough.

**Test.** `the_first_release_left_one_record_of_stories_in_which_a_row_is_two_different_members` and
`officers_give_a_moved_and_corrected_member_their_past_by_a_move_to_the_old_address_and_back` in
`crates/treasury/tests/sandbox/heritage.rs`. `tests/regression/run F193` shows what is left.

**Cost.** A member can have only one such address at a time.

**Since rules 4.** The inference above is gone, with its tests. Such a row is unknown until the board links it, as `crates/treasury/tests/sandbox/heritage.rs` shows. See [Calls that carry their context](../calls-with-context.md).

**Still open.** In 0.4.0 a case passed only because it linked the member by hand before it looked. Its strict check is back, and is expected to fail.
