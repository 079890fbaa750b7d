# F3313: a restart keeps a lowered final quorum

**Found by** a model-run test of 0.6.0.

**How it showed.** Five producers had lowered `final_quorum` to 3, and restarted the chain with all staying. The runbook said that this resets it, and three still made blocks final.

**Cause.** Only a restart that takes a seat resets it. That is a released rule.

**Fix.** None yet. The runbook now says what happens, which is a weaker promise and no fix.

**Test.** [`recovery/restart_keeps_a_lowered_final_quorum`](../../tests/regression/cases/recovery/restart_keeps_a_lowered_final_quorum.py), which is expected to fail.
