# F1079: ordinary call waits for memory

**Found by** an independent, model-run test of the engine.

**How it showed.** A long call that needs no large memory waits for the pool, though places are free.

Eight calls hold the pool, and a stranger's call of 128 MiB waits for it in a contract's long lane. An
ordinary long call to that contract comes while every place is held for a moment, and joins the lane. Only the
lane's first call can claim a place, so it then waits for as long as the pool is held. A later call just like
it runs. The chain has 12 places. --control leaves out the stranger's waiting call.

**Cause.** A line claimed a place only for the first call of its long lane.

**Fix.** Under rules 5, calls that need the pool have a lane and a claim of their own. One that was already in the long lane at the move stays there.

**Test.** `large::a_call_that_waits_for_memory_holds_up_no_long_call_of_its_contract` in the ledger, and `tests/regression/run F1079`.
