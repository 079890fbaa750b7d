# F1079: ordinary call waits for memory

**Found by** an independent, model-run test of the engine.

**How it showed.** A long call that needs no large memory waits for the pool, though places are free.

Eight calls hold the pool, and a stranger's call of 128 MiB waits for it in a contract's long lane. An
ordinary long call to that contract comes while every place is held for a moment, and joins the lane. Only the
lane's first call can claim a place, so it then waits for as long as the pool is held. A later call just like
it runs. The chain has 12 places. --control leaves out the stranger's waiting call.

**Cause,** from reading the code. A line claims a place only for the first call of its long lane.

**Fix.** None has been tried yet.

**Test.** [`engine/ordinary_call_waits_for_memory`](../../known-bugs/cases/engine/ordinary_call_waits_for_memory.py), which is expected to fail.
