# F1075: later call takes the memory first

**Found by** an independent, model-run test of the engine.

**How it showed.** A call that waits for large memory loses its turn whenever an ordinary call has locked its contract.

A locked line is in no queue. So if the pool frees up during that lock, a later call gets the memory, and the
earlier one goes on waiting. --control leaves the contract unlocked.

**Cause.** A line left the queue for memory while its contract was locked.

**Fix.** Under rules 5 its claim moves to a second queue, and later calls get only the memory that the four oldest claims there leave.

**Test.** `large::a_call_keeps_its_turn_for_memory_while_its_contract_is_locked_but_not_what_others_free` in the ledger, and `tests/regression/run F1075`.

**Wrong guess.** Leaving the claim at the head of the queue looks simpler. But one stranger who locked their own contract would then close the whole pool.

**Cost.** Up to half of the pool can stand idle. A fifth call that is held up at the same time can still be passed.
