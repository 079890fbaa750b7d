# F92: a workbook that fails its checksum is imported

**Found by** an independent, model-run test of the treasury, sheets and ballots.

**How it showed.** One flipped bit in the worksheet changed members' shares.

**Cause.** A zip's checksum is tested at the end of a part, and the reader stopped at the last cell.

**Fix.** Every part is read to its end first. No checksum covers the parts' names, so a number whose style is
missing is refused as an id.

**Test.** `a_workbook_with_any_bit_flipped_is_read_right_or_refused` in `crates/treasury/tests/sheet.rs`
failed without the fix.

**Cost, and what is left.** The workbook is inflated once more.
