# F1067: asked view forgets its callees

**Found by** an independent, model-run test of the engine.

**How it showed.** A method gives another contract's `view` a different answer from the one that it gives a client or a call.

`quote` calls a counter twice, and gives the second result. Sent as a call, or read as a view through the API,
it gives 2. When a contract asks for it as a view, it gives 1, and that contract's call lands with the wrong
figure: each callee's writes are dropped as it returns, and not when the view ends.
--control has the outer contract ask with `call`.

**Cause.** `Nest::invoke` turned each call beneath a view into a view of its own. The earlier model of calls never read anything back, so it could not notice.

**Fix.** Under rules 5 a view saves what is staged as it begins and restores that as it ends. Calls beneath it run as usual.

**Test.** `calls::model` in the ledger compares random trees of calls with a recursive model, and shows that rules 4 differ from it. Also `tests/regression/run F1067`.

**Cost.** Beneath a view, a `call` of a contract that is not callable now fails, as it does everywhere else. Use `view` there.
