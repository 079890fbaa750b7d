# F3465: a file's debit was not seen if it had details

**Found by** a model-run test of [the reconciler](../one-reconciler.md) and the fixes that came with it.

**How it showed.** A statement booked a file with one set of details that had only the file's ids. `--rejected` then credited that file.

**Cause.** Such a debit counted as an unnamed payment, which proves nothing.

**Fix.** It counts for the file that it names.

**Test.** [`bank/files_debit_is_not_seen`](../../tests/regression/cases/bank/files_debit_is_not_seen.py).
