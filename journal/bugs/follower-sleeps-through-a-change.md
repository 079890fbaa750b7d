# F2766: a follower sleeps through a change

**How it showed.** In the promise check, a follower lost power while the price changed. It became ready at its old height, and answered from a block below one that was final before it started.

**Cause.** Its upstream's certificates came before the handover, and were dropped, so it seemed level. Only a new follower [waited for its upstream's epoch](../pins.md).

**Fix.** Every follower does.

**Test.** [`recovery/follower_sleeps_through_a_change`](../../tests/regression/cases/recovery/follower_sleeps_through_a_change.py).
