# F2333: other columns join candidates names

**Found by** an independent, model-run test of a treasurer's year.

**How it showed.** A list of candidates that is saved with semicolons is read with commas, so whole rows become names. The secretary's sheet has the heading `Candidate`, and beside it a column without a heading, with a private note. A German Excel saves that with semicolons. A heading's punctuation does not count, so `Candidate;` is taken for the one heading of a file of commas. The election opens with the candidates `Ada Obi;` and `Ben Li;call 0171 5550100`, which are public for good. The heading `#;Name` likewise gives `1;Ada Obi`.

**Cause.** The first delimiter under which a header was found counted, and a heading's signs do not.

**Fix.** A delimiter that cuts the header into several cells comes first.

**Test.** [`treasury/other_columns_join_candidates_names`](../../tests/regression/cases/treasury/other_columns_join_candidates_names.py).
