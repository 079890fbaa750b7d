# F2337: dropped zero cancels a leavers cash out

**Found by** an independent, model-run test of a treasurer's year.

**How it showed.** `--cancel-missing` cancels the cash-out of a leaver whose row has lost its leading zero. Ada, member 0417, has left and cashes out. A spreadsheet has saved her row of the bank details as 417. The reader notices `1002.0` or `01002` for member 1002, but not the usual loss of zeros. The check for unknown ids passes too, as no present member lacks a row. So she is taken to have no details.

**Cause.** The reader of bank details looked for a cell's number among the wanted ids as text, so it found 1002 for `01002`, but not 0417 for `417`.

**Fix.** It compares numbers on both sides, and refuses the row.

**Test.** [`treasury/dropped_zero_cancels_a_leavers_cash_out`](../../tests/regression/cases/treasury/dropped_zero_cancels_a_leavers_cash_out.py).
