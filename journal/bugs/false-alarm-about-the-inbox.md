# An ordinary power cut logged that acknowledged transactions might be lost

**Found by** an independent, model-run test of power cuts.

**Cause.** The inbox's marks are not synced, so a cut often tears the last one, and every torn stretch was logged as an error.

**Fix.** A stretch no longer than a mark holds no transaction, and is passed over in silence. A longer one is still an error, even if it was only marks or a write that was never acknowledged.

**Test.** `a_mark_is_smaller_than_any_record_of_transactions` guards the size. `tests/regression/cases/recovery/restored_then_cut.py` showed the line.

**Cost.** None.
