# F89: a stray quotation mark merges two members

**Found by** an independent, model-run test of the treasury, sheets and ballots.

**How it showed.** A name that lacked its closing quote, or two ditto marks, made one row of two. One member
vanished, and the other got their address and shares.

**Cause.** Only the later lines of a cell were searched for an address, and a broken quote counted only in the
three columns that are read.

**Fix.** A row is refused if, in any column, a broken quote takes in a delimiter or a line break, or a cell of
several lines holds an address, or both its quotes stand alone as ditto marks do.

**Test.** `an_open_quote_cannot_hide_members` and the seeded
`a_sheet_with_slips_in_any_order_of_columns_is_read_right_or_refused` in `crates/treasury/tests/sheet.rs`
failed without the fix.

**Cost, and what is left.** A note of several lines that names an address is refused. Two stray marks that
form a proper pair around a row with no address cannot be told from a note.

**Ended by** [control totals](../sheet-control-totals.md): a sheet with two readings loads only as its stated totals say. The tests of the rules above were rewritten for that.
