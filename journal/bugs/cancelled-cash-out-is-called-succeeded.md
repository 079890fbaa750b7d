# F2343: cancelled cash out is called succeeded

**Found by** an independent, model-run test of a treasurer's year.

**How it showed.** Asking again for a cash-out that was cancelled reports success, and asks for nothing. Ada asks with `--id may`, as the manual shows. The clerk lacks her bank details, and cancels the request. She hands those in, and runs her command again, since "a name whose payment failed or was cancelled can be used again". It says "succeeded" and "sent before", and nothing of the cancel, so she waits for a payment that no run will hold. The console says in this case that the bank will not pay it.

**Cause.** `cash-out` reports the earlier transaction, and never reads the stage of its request.

**Fix.** The command reads the stage of an earlier request before it prints anything, and fails if the coins have gone back.

**Test.** [`treasury/cancelled_cash_out_is_called_succeeded`](../../tests/regression/cases/treasury/cancelled_cash_out_is_called_succeeded.py).
