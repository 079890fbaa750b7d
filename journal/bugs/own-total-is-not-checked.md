# F1840: a sheet's own total was not checked

**Found by** comparing the reader with that of 0.3.0.

**How it showed.** A sheet that had lost a row loaded below its own `Total`, if the stated totals were taken from what was left.

**Cause.** When stated totals replaced guessing, the check of 0.3.0 went with the guesses.

**Fix.** `sheet/own_totals.rs` checks the rows that the chosen reading skips. They still never choose a reading.

**Test.** `a_total_below_the_members_is_never_passed_over_wherever_its_row_states_it`.

**Cost.** A stale total must be corrected or removed.
