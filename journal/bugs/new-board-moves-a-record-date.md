# F3254: A new board silently moves a dividend's record date

**Found by** a model-run test of 0.6.0.

**How it showed.** One officer was replaced, and the same command then paid a joiner and not a leaver.

**Cause.** The date was kept under the proposal's id, which includes the board's term.

**Fix.** Under rules 7 it is kept under a hash of the action alone, for ballots too. The commands refuse a proposal whose date an earlier board has lost.

**Test.** `members/new_board_moves_a_record_date`, on rules 6 and 7, and `a_record_date_outlives_a_board_and_is_freed_with_its_proposal`.
