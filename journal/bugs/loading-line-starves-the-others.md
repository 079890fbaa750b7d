# F1078: loading line starves the others

**Found by** an independent, model-run test of the engine.

**How it showed.** A line of calls that load large callees takes every turn, so no other contract's waiting call runs.

A line's turn is made longer by twice the loading in it. Each call of a stranger's asks 22 modules of 256 KiB
for a view, which is more code than a block holds on to. So nearly all its effort is loading, and its turn
never ends. The oldest line has the first turn of each helping, so the orders by share and by tip get none.
A tiny call with a tip, to another contract, then waits until the whole flood has run.
Default genesis. --control floods with calls that use the same units in a loop.

**Cause.** `take_turn` lengthened a turn by all its loading, so a turn that was nearly all loading never ended. And each helping began again with the oldest line.

**Fix.** Under rules 5 only the line's own module lengthens a turn, and the state keeps how far each order is ahead. The first alone would not do where one call takes a whole helping.

**Test.** `fairness::a_line_that_loads_large_callees_does_not_starve_another` in the ledger, and `tests/regression/run F1078`.

**Cost.** One more small row of state while lines are busy.
