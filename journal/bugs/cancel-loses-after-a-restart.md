# F196: a cancel loses after a restart in a halt

An independent, model-run test of cancels under faults found it.

**How it showed.** In a halt one producer accepted a transfer, and another its cancel. Both were restarted. The first block paid the transfer.

**Cause.** A node that is restarted in a halt is not ready, and sealed nothing. Asked to flush its cancels, it said that it had, with none.

**Fix.** It seals what is pressing though it is not ready, and answers only once it has read its inbox back. A cancel that a stopping node hands over had a like fault: it stood by for three blocks. It now goes out at once.

**Tests.** `a_cancel_in_a_halt_wins_though_its_producer_and_the_leader_have_restarted_since` and `a_cancel_that_a_stopping_follower_hands_over_does_not_stand_by` in `crates/sim/tests/cluster/admission/custody.rs`, and `tests/regression/run F196`.

**Cost.** Such a cancel may reach two blocks. The second does nothing.
