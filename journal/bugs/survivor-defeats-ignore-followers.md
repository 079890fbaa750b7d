# F1923: survivor defeats ignore followers

**Found by** an independent, model-run test of the fixes of restores and restarts.

**How it showed.** --ignore-followers does not end the wait while a lagging producer with a sound disk runs.
Three of four producers are restored. A follower has proved a later final block to the fourth and stopped.
The fourth passes that on, so they wait. The three start again with --ignore-followers, as their logs
advise, but the chain stays down. With --control the follower stops before it has shown anything.

**Cause.** by reading, replica/src/replica/offers.rs, `go_on_from` gives consensus the certificate of a block that no linked node holds. It reaches the sound producer, which keeps it even over a restart, and gives it back to those that ignore offers.

**Fix.** Consensus hears of a follower's certificate only once the block is held. See [offers](../offers.md).

**Test.** [`recovery/survivor_keeps_a_given_up_change`](../../tests/regression/cases/recovery/survivor_keeps_a_given_up_change.py).
