# F1801: larger steps fail the audit

**Found by** an independent, model-run test at scale.

**How it showed.** The audit rejected a sound chain after `step_units` had changed while a call was frozen.

**Cause.** A call that asks another contract too late fails with the size of a first run as it is in its last block. The audit ran it again on its first state, and compared that figure too.

**Fix.** The audit leaves that figure out, and compares all else. It is advice for the next attempt, so the present size is the useful one. This also mends the audit of chains under rules 4.

**Test.** `tests/regression/run F1801`.
