# F2668: a statement shows another reference than the bank's file

**Found by** a model-run review of 0.5.0.

**How it showed.** After a restore had lost a run, a later run's file had `…-1-9C41D07E`, and the statement `…-1`.

**Cause.** The statement did not look at the request's run.

**Fix.** It prints the reference that the run's file has.

**Test.** [`treasury/statement_shortens_a_reference`](../../tests/regression/cases/treasury/statement_shortens_a_reference.py).
