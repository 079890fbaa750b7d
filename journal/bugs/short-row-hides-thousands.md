# F166: a short row hid thousands

**Found by** an independent, model-run test of the clients and sheets.

**How it showed.** Under `shares,joined`, a row that ended in `1,200` loaded as 1 share.

**Cause.** Any number in the next column proved that column for every row, though a row may leave out its last cell.

**Fix.** Each such cell must fit the column's sure numbers: as many decimals, and if it has none, their price a share or else their range. This cannot be decided in general. `1,200` in a short row is still read as two cells if 200 is an ordinary value of the next column, since the same bytes are then a sound sheet. Refusing all of those refuses the sheets of F158.

**Test.** `a_number_that_its_comma_cut_in_two_is_named_and_two_true_columns_are_read`, `a_saved_sheet_with_rows_added_by_hand_is_read_right_or_refused`, and `tests/regression/run F166`.

**Cost.** A file of commas is refused if the column after the shares has whole numbers of three digits outside the range of its others. It loads with semicolons or as .xlsx.

**Ended by** [control totals](../sheet-control-totals.md): a sheet with two readings loads only as its stated totals say. The tests of the rules above were rewritten for that.
