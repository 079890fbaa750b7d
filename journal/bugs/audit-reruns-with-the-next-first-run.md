# F2066: the audit runs a call again under the next parameters

**Found by** an independent, model-run test of the engine.

**How it showed.** `audit` reported a violation of P6 on a sound chain. A call had asked another contract too late, in the block of a change that enlarged the first run.

**Cause.** A call is run again on the state after its first block. After a handover that state has the new parameters, though the block ran under the old.

**Fix.** A call whose first block changed the parameters is not run again, like any other for which no state shows what it saw.

**Cost.** P6 leaves out the computations that begin in one block of each change.

**Test.** [`contracts/audit_reruns_with_the_next_first_run`](../../tests/regression/cases/contracts/audit_reruns_with_the_next_first_run.py).
