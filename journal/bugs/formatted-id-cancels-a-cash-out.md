# F1824: a formatted id cancels a cash-out

**Found by** an independent, model-run test of a cooperative's year.

**How it showed.** A member's id in the bank details had a number format. The export said that he had no row, and `--cancel-missing` cancelled his request.

**Cause.** A row whose id cannot be read was taken for someone else's.

**Fix.** If any request lacks an account, a row with an account and such an id is refused by its line.

**Test.** [`treasury/formatted_id_cancels_a_cash_out`](../../tests/regression/cases/treasury/formatted_id_cancels_a_cash_out.py).
