# F1034: the audit fails a restart in an empty epoch

**Found by** an independent, model-run test of changes of a chain.

**How it showed.** The audit failed a sound chain whose emergency restart had ended an epoch that never had a block.

**Cause.** That block carries only the restart. No block carries the handover that began the empty epoch, so the audit could not follow the committees.

**Fix.** The restart's pledges hold the earlier handover's proof, and the audit follows both.

**Test.** `tests/regression/run F1034`.
