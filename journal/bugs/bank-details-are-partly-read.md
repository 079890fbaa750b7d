# F1825: bank details are partly read

**Found by** an independent, model-run test of a cooperative's year.

**How it showed.** The export passed over a column headed "BIC/SWIFT", and over a row whose reference was in small letters.

**Cause.** The heading was unknown, and references were compared exactly.

**Fix.** The usual headings of that column are known, and a reference may be in either case.

**Test.** [`treasury/bank_details_are_partly_read`](../../tests/regression/cases/treasury/bank_details_are_partly_read.py).
