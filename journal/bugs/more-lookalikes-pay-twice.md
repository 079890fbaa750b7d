# F263: more look-alike ids paid twice

**Found by** an independent, model-run test of the clients and the treasury. Another found the lowered `İ`.

**How it showed.** Ids that differed only in `„“` or `«»` for straight quotation marks, in raised letters such as `1ᵉʳ`, or in Cyrillic `Ё`
for Latin `Ë` were paid twice. So were a transfer's `İzmir` and the same in lower case, and 0.2.0's `Straße1` and `Straße 1`.

**Cause.** The contracts had tables that were written out in code, since the libraries do not fit a module. The command had a second folding of its own.

**Fix.** There is one `skeleton` for both. Its table is made by `crates/treasury-types/tests/looks.rs` from pinned libraries: compatibility
decomposition, case folding, the properties of dashes and quotation marks, and the confusables of UTS 39. Packed as runs it takes 27 KB, and it replaces
the tables for composing and lowering. `likeness`, from which releases derive nonces, is unchanged. `Straße1` is found as [F73](look-alike-names-pay-twice.md) tells.

The confusables cannot be taken whole: they make `q1` into `ql`, and `σ` into `ο`, and a transfer that is taken for another is never made. So
only letters of one case are compared, only with Latin ones, and a test keeps the letters of six alphabets apart. A small letter that looks like
another Latin one than its capital does, as `ν` like `v`, goes with its capital.

**Test.** `crates/treasury-types/tests/looks.rs`, `so_are_those_in_other_quotation_marks_compatible_forms_or_alphabets` in
`crates/treasury/tests/sandbox/upgrade.rs`, and `tests/regression/run F263`.

**Cost.** The fund and the ballots grow by 3 KB, which is one unit of a vote. My first look-up overran the 4,000 units that 0.2.0 prepays for the
largest ballot. It now takes up to 3,300 in 16 kinds of text, where the old one took 3,600. A transfer whose name has a quotation mark waits for one more final block.
