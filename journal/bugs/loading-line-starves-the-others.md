# F1078: loading line starves the others

**Found by** an independent, model-run test of the engine.

**How it showed.** A line of calls that load large callees takes every turn, so no other contract's waiting call runs.

A line's turn is made longer by twice the loading in it. Each call of a stranger's asks 22 modules of 256 KiB
for a view, which is more code than a block holds on to. So nearly all its effort is loading, and its turn
never ends. The oldest line has the first turn of each helping, so the orders by share and by tip get none.
A tiny call with a tip, to another contract, then waits until the whole flood has run.
Default genesis. --control floods with calls that use the same units in a loop.

**Cause,** from reading the code. `take_turn` lengthens a turn by its loading, so such a turn never ends.

**Fix.** None has been tried yet.

**Test.** [`engine/loading_line_starves_the_others`](../../known-bugs/cases/engine/loading_line_starves_the_others.py), which is expected to fail.
