# F2669: the audit leaves out the calls that began at a change of parameters

**Found by** a model-run review of 0.5.0.

**How it showed.** `computations_rerun` was less than `computations` on a chain where nothing disturbed any call.

**Cause.** A call is run again on the state after its first block, and that had the new parameters. Such calls were left out to end [a false violation](audit-reruns-with-the-next-first-run.md).

**Fix.** That state is given the parameters from before the block.

**Test.** [`contracts/audit_skips_calls_at_a_change`](../../tests/regression/cases/contracts/audit_skips_calls_at_a_change.py).
