# F1067: asked view forgets its callees

**Found by** an independent, model-run test of the engine.

**How it showed.** A method gives another contract's `view` a different answer from the one that it gives a client or a call.

`quote` calls a counter twice, and gives the second result. Sent as a call, or read as a view through the API,
it gives 2. When a contract asks for it as a view, it gives 1, and that contract's call lands with the wrong
figure: each callee's writes are dropped as it returns, and not when the view ends.
--control has the outer contract ask with `call`.

**Cause,** from reading the code. `Nest::invoke` turns each call beneath a view into a view of its own.

**Fix.** None has been tried yet.

**Test.** [`engine/asked_view_forgets_its_callees`](../../known-bugs/cases/engine/asked_view_forgets_its_callees.py), which is expected to fail.
