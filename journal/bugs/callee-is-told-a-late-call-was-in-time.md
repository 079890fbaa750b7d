# F1069: callee is told a late call was in time

**Found by** an independent, model-run test of the engine.

**How it showed.** Anyone can bid in a callable auction long after its deadline, with a bid that they choose only then.

The auction judges its deadline by the time at which a block first held the call, as the manual says. A callee
is given that time from the outermost call. So a stranger parks a call behind a lock on a contract of their
own, waits until bidding is over, writes a higher bid where that contract will read it, and lifts the lock.
--control parks the call after the deadline.

**Cause,** from reading the code. A callee is given the time at which the outermost call was first held.

**Fix.** None has been tried yet.

**Test.** [`engine/callee_is_told_a_late_call_was_in_time`](../../known-bugs/cases/engine/callee_is_told_a_late_call_was_in_time.py), which is expected to fail.
