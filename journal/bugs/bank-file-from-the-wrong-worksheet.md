# F1132: the bank's file is made from the wrong worksheet

**Found by** an independent, model-run test of the treasury.

**How it showed.** A worksheet of old accounts won because it had the column `bic`.

**Cause.** The preference for a header with every optional column ran across worksheets.

**Fix.** It holds within each, and two worksheets with a header need `--worksheet`. Sheets and lists share the fix.

**Test.** `tests/regression/run F1132`, and `an_optional_column_does_not_choose_the_worksheet`.

**Cost.** Such workbooks need the option.
