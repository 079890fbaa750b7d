# F93: two headings for one column, rounded ids, and a no-break space

**Found by** independent, model-run tests of the treasury and of edge cases.

**How it showed.** Of "Shares" and "Shares held" the first won in silence. `1.23457e+11` became an id. `1 200`
in Windows-1252 was refused.

**Cause.** An exact heading outranked the others, only `E+` marked a rounded id, and the byte A0 is not UTF-8.

**Fix.** Only an option chooses between two headings. An id in scientific notation with a decimal mark or a
plus is refused. A byte that is not UTF-8 counts as a separator between groups of three digits, with no guess
at the encoding.

**Test.** `of_two_headings_for_one_column_only_the_user_chooses`,
`a_rounded_id_is_refused_however_it_is_spelt` and `a_legacy_encoding_matters_only_in_an_id` in
`crates/treasury/tests/sheet.rs` failed without the fix.

**Cost, and what is left.** A sheet with both "Member" and "Member No." needs `--member-column`. `12E4` stays
an id.
