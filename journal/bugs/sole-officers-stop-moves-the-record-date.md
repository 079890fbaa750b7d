# F2030: a sole officer's stop moves the record date

**Found by** a reading of the code, while record dates were being fixed for boards.

**How it showed.** A member leaves while a sole officer's dividend runs. The officer cancels it and pays again under the same id, and the leaver gets nothing.

**Cause.** The record date is kept with a proposal. A sole officer's one call both proposes and pays, and a cancel undoes all its writes.

**Fix.** The command first sends a call that only proposes, which costs a block. A sole officer who cancels in order to correct the register is told that the
same id keeps its date, as a board is. See [pots](../pots.md#record-dates). `--wait none` at first sent both calls at once, and the payout could pass its proposal. It now waits for that block too.

**Test.** [`treasury/sole_officers_stop_moves_the_record_date`](../../tests/regression/cases/treasury/sole_officers_stop_moves_the_record_date.py), and [`treasury/hasty_dividend_passes_its_proposal`](../../tests/regression/cases/treasury/hasty_dividend_passes_its_proposal.py).
