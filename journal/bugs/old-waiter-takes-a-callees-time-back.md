# F2240: old waiter takes a callees time back

**Found by** an independent, model-run test of the second fixes of order and of marks.

**How it showed.** A call that stepped aside under rules 4 takes its callee's time back under rules 5.

A relayed bid waits behind its relay's own lock. After the deadline the auction takes a direct call, and is
then upgraded. The bid steps aside into its line, and the chain moves to rules 5, which gives that line no
clock. So the auction is told the bid's first time. With --control the chain moves before the bid steps aside.

**Cause.** blocked.rs `watch_earlier_calls` calls `watch_order` for the call's own contract, but sets no clock for the line that it waits in. So `callee_time` gives that call's first time.

**Fix.** The move gives a locked line that holds such a call a clock: the time of the call that locks it, or of an earlier one that waits. The time of the move would have made timely calls late.

**Left.** Rules 4 kept no time for a line that is already running again at the move. Its first relayed calls are told what rules 4 would have told them.

**Test.** [`contracts/old_waiter_takes_a_callees_time_back`](../../tests/regression/cases/contracts/old_waiter_takes_a_callees_time_back.py).
