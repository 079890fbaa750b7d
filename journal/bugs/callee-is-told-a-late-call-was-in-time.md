# F1069: callee is told a late call was in time

**Found by** an independent, model-run test of the engine.

**How it showed.** Anyone can bid in a callable auction long after its deadline, with a bid that they choose only then.

The auction judges its deadline by the time at which a block first held the call, as the manual says. A callee
is given that time from the outermost call. So a stranger parks a call behind a lock on a contract of their
own, waits until bidding is over, writes a higher bid where that contract will read it, and lifts the lock.
--control parks the call after the deadline.

**Cause.** A callee was given the time at which the outermost call was first held, although its caller chooses the input only when it runs.

**Fix.** Under rules 5 a callee is told the time of its own line, or the present if none waits. [Contracts of its own deployer](../blocked-calls.md#a-callee-of-the-same-deployer) are still believed.

**Test.** `calls::model` in the ledger compares random trees of calls with a recursive model, and shows that rules 4 differ from it. Also `tests/regression/run F1069`.

**Cost.** An honest call that waits, and then calls a contract with a deadline, can now be late there. The callee cannot tell it from the stranger's.
