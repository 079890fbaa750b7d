# F162: a note with line breaks was refused

**Found by** an independent, model-run test of the clients and sheets.

**How it showed.** A well-quoted CSV was refused for a postal address that began and ended with a line break.

**Cause.** Any such cell with a comma was taken for two ditto marks.

**Fix.** It is, only if each line would then be a row with all three columns.

**Test.** `ditto_marks_are_refused_and_cells_that_only_look_like_them_are_read`, and `tests/regression/run F162`.

**Cost.** None.
