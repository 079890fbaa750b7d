# F1864: move brings back a dropped key

**Found by** an independent, model-run test of the fixes of keys and approvals.

**How it showed.** A key's removal took effect under rules 4, after two halts. Once the chain had moved to rules 5, the key could spend again.

**Cause.** Changes of keys are settled only when they are read. Rules 5 count every halt, so they gave the removal a later date.

**Fix.** A change that rules 4 held to be due at the time of the move stays due.

**Test.** `tests/regression/cases/ledger/move_brings_back_a_dropped_key.py`.
