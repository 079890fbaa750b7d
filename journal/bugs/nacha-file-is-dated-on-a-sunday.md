# F3227: a NACHA file was dated on a Sunday

**Found by** a model-run test of 0.6.0.

**How it showed.** `--date` took any day, and the default was that of the proposal. Some banks refuse such a file, and by then the payout is final.

**Cause.** Nothing knew weekends or holidays.

**Fix.** A new record refuses a `--date` that is no banking day of the Federal Reserve, and by default takes the next one. Sealed records give the same files as before.

**Test.** [`bank/nacha_file_is_dated_on_a_sunday`](../../tests/regression/cases/bank/nacha_file_is_dated_on_a_sunday.py).
