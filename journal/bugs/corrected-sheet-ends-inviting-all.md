# F1817: gaps among the accounts ended `invite` of all

**Found by** an independent, model-run test of a cooperative's year.

**How it showed.** After a sheet of joiners was proposed again without a fifth of them, `invite` was refused for good.

**Cause.** The accounts had more gaps than the 256 ranges of one batch.

**Fix.** `invite` proposes as many batches as it takes. Bridging the gaps was not built: a later joiner in a gap would have no link, and yet the board
could empty their account.

**Test.** `tests/regression/cases/treasury/corrected_sheet_ends_inviting_all.py`.

**Cost.** Each batch needs its own approvals.
