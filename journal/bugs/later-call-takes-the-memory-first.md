# F1075: later call takes the memory first

**Found by** an independent, model-run test of the engine.

**How it showed.** A call that waits for large memory loses its turn whenever an ordinary call has locked its contract.

A locked line is in no queue. So if the pool frees up during that lock, a later call gets the memory, and the
earlier one goes on waiting. --control leaves the contract unlocked.

**Cause,** from reading the code. A line loses its place in the queue for memory while its contract is locked.

**Fix.** None has been tried yet.

**Test.** [`engine/later_call_takes_the_memory_first`](../../known-bugs/cases/engine/later_call_takes_the_memory_first.py), which is expected to fail.
