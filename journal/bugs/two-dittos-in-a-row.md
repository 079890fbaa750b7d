# F159: two dittos in a row shifted the shares

**Found by** an independent, model-run test of the clients and sheets.

**How it showed.** Two ditto marks in one row read as one quoted cell, and a year was loaded as the shares.

**Cause.** Ditto marks were looked for only across a line break.

**Fix.** A quoted cell that begins and ends with the delimiter, at or before any of the three columns, is refused. The first try refused it only in a narrow row, and the seeded test found a row in which `1,200` made up the width.

**Test.** `ditto_marks_are_refused_and_cells_that_only_look_like_them_are_read`, `a_saved_sheet_with_rows_added_by_hand_is_read_right_or_refused`, and `tests/regression/run F159`.

**Cost.** A true cell of that form is refused there too, with what to do.
