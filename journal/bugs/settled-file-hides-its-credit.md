# F3463: a credited file was reported as settled, and the command did not say so

**Found by** a model-run test of [the reconciler](../one-reconciler.md) and the fixes that came with it.

**How it showed.** A file was credited as rejected, and a copy reached the bank all the same. Its status report raised no alarm.

**Cause.** A file's status was ignored for credited rows, since a file is also called settled once its rejected payments are out.

**Fix.** It counts if every row of the file is credited.

**Test.** [`bank/settled_file_hides_its_credit`](../../tests/regression/cases/bank/settled_file_hides_its_credit.py).
