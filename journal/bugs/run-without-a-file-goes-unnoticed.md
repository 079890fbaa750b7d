# F2392: run without a file goes unnoticed

**Found by** an independent, model-run test of a treasurer's year.

**How it showed.** A bank run whose export was killed never gets a file, and the next month's export does not say so. May's export is killed once it has sent the closing, and so prints no advice. Its record stays a draft, which proves that no file was written from it. June's export reads that draft, counts Ada as already paid through the bank, and mentions nothing. Her May request is `exported` for good, and is in no file.

**Cause.** A closed run's draft shows that this machine wrote no file, but an export under another id says nothing of it.

**Fix.** The draft stays until the file is there, and [no later run closes](../checking-the-banks-file.md) meanwhile.

**Test.** [`treasury/run_without_a_file_goes_unnoticed`](../../tests/regression/cases/treasury/run_without_a_file_goes_unnoticed.py).
