# F250: Greek May pays twice

**Found by** an independent, model-run test of the treasury.

**How it showed.** A dividend `Μάιος 2027` was paid again as `ΜΑΪΟΣ 2027`, which is that word in capitals.

**Cause.** Capitals drop the accent and put a diaeresis on the next vowel. The contracts' `skeleton` dropped only the accent.

**Fix.** It drops every mark of a Greek letter, the polytonic ones too. They are listed by range, since Unicode's table of
decompositions would make every vote pay for a larger module.

**Test.** `a_greek_letter_has_the_skeleton_of_its_bare_capital` in `crates/treasury-types/src/name.rs` holds the ranges to that table.
`tests/regression/run F250` shows the dividend.

**Cost.** Greek ids that differ only in a mark look alike.
