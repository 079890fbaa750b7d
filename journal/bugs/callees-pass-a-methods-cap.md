# F1071: callees pass a methods cap

**Found by** an independent, model-run test of the engine.

**How it showed.** A method that is capped at 50 units uses 1,700 through a callee, and its sender pays for them all.

A callee is offered all that is left of the first run, whatever its caller's cap.
--control does the same work in the capped method itself.

**Cause.** `Nest::run` offered a callee the rest of the first run, whatever the cap.

**Fix.** Under rules 5 an offer carries the tightest cap among the callers, and running out of it fails with that cap.

**Test.** `calls::model` in the ledger compares random trees of calls with a recursive model, and shows that rules 4 differ from it. Also `tests/regression/run F1071`.
