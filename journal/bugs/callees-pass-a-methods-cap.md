# F1071: callees pass a methods cap

**Found by** an independent, model-run test of the engine.

**How it showed.** A method that is capped at 50 units uses 1,700 through a callee, and its sender pays for them all.

A callee is offered all that is left of the first run, whatever its caller's cap.
--control does the same work in the capped method itself.

**Cause,** from reading the code. `Nest::run` offers a callee the rest of the first run, whatever the cap.

**Fix.** None has been tried yet.

**Test.** [`engine/callees_pass_a_methods_cap`](../../known-bugs/cases/engine/callees_pass_a_methods_cap.py), which is expected to fail.
