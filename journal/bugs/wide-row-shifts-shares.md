# F90: a comma in a name moves another number into the shares

**Found by** an independent, model-run test of the treasury, sheets and ballots.

**How it showed.** `Smith, Bob` without quotes turned 10 shares into 2,021, and `1,20,000` became 1 share.

**Cause.** A row wider than the header was refused only if its extra cells held something.

**Fix.** `sheet/split.rs` refuses a row that is wider than the header, or than another row, whenever a number
stands where its true shares would then be. Refusing every wide row would also refuse files that end each row
with a delimiter.

**Test.** `a_delimiter_in_a_name_cannot_move_another_number_into_the_shares` in
`crates/treasury/tests/sheet.rs` failed without the fix.

**Cost, and what is left.** A file with rows of several widths, a column between the address and the shares,
and numbers after the shares is refused though it may be right. If every row both leaves out its last cell and
has a cut name, nothing shows it.

**Ended by** [control totals](../sheet-control-totals.md): a sheet with two readings loads only as its stated totals say. The tests of the rules above were rewritten for that.
