# F1046: after a change of parameters, a paid list is called another

**Found by** an independent, model-run test of changes to a running chain.

**How it showed.** The rerun advised a new id, which paid everyone twice.

**Cause.** A list's hash depends on its chunks, which followed today's `step_units`.

**Fix.** A list is compared with a whole upload in that upload's own chunks. A half uploaded one is begun again.

**Test.** `tests/regression/run F1046`.

**Cost.** One more view for each upload.
