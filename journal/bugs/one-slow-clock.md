# F60: one slow clock stopped a bare majority

**Found by** an independent, model-run test of consensus, storage, catching up and followers.

**How it showed.** With three of four producers up, or two of three, and one clock an hour slow, no block was made.

**Cause.** The producers keep the latest time that a majority of all clocks has reached, which among a bare majority is the slowest. The one
exception was for exactly half of an even number, within 30 s of the last block.

**Fix.** That exception is replaced by one rule, in `replica/clocks.rs`. A clock that is well behind the chain's own time is passed over for
the slowest that is not. While only a minority is wrong, that is no later than a right clock. The first version in [clocks.md](../clocks.md)
tried much the same and followed a clock that was an hour fast. It had no margin, and no bound on the step: this one has both. Where no clock
qualifies, the chain's time goes on at half speed. That also ends the halt after most clocks ran ahead and were set right (F23), with no change
to which block times are valid.

**Tests.** `one_slow_clock_does_not_stop_a_bare_majority_even_after_an_outage` and
`after_clocks_that_ran_ahead_are_set_right_blocks_go_on_and_their_time_comes_right` in `sim/tests/cluster/health.rs` fail without the rule.
Both scripts pass. The unit test of a lone fast clock demanded the slow clock's time, at which no block is possible. It demands the last
block's time instead.

**Cost.** A chain that is an hour ahead makes blocks at half their rate for two hours.

**Left.** After an outage longer than the slow clock's error a bare majority follows it, so blocks come but are dated early. Before the first
block the rule is off, since a genesis time may be a start that was agreed on.

**Since then.** The status says that the time is in doubt while the slow clock is followed: see [time-in-doubt.md](../time-in-doubt.md).
