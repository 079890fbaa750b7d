# F1867: late replacement beats its correction

**Found by** an independent, model-run test of the fixes of keys and approvals.

**How it showed.** A late copy of a `replace-key` with a wrong key took the place of the one that had corrected it.

**Cause.** The order that arrived last won.

**Fix.** An account notes when its latest replacement was signed. One that was signed earlier fails on its first arrival.

**Test.** `tests/regression/cases/ledger/late_replacement_beats_its_correction.py`.
