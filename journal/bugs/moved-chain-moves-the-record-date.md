# F1891: moved chain moves the record date

**Found by** an independent, model-run test of the fixes of bank runs and record dates.

**How it showed.** A dividend was stopped under rules 4, and something else was proposed. After the move to rules 5 the same command paid
a joiner and not a leaver, without a word.

**Cause.** The fund of 0.4.0 frees the record dates of lapsed proposals. The command refused only if the fund could not tell the
proposal's fate, and the new fund can.

**Fix.** `dividend` and `grant` also refuse a lapsed proposal that has no record date, and ask for a new id. The snapshot is gone, so the old
members cannot be paid. The refusal under rules 4 no longer suggests that the move is sure to keep the date.

**Limit.** The check is the commands', not the fund's, and `ballot open` has none.

**Test.** [`treasury/moved_chain_moves_the_record_date`](../../tests/regression/cases/treasury/moved_chain_moves_the_record_date.py).
