# F214: a follower's cancel loses when producers restart in a halt

An independent, model-run test of cancels under faults suspected it from the code, and the simulator showed it.

**How it showed.** In a halt, a producer took a transfer and a follower its cancel. Both running producers were restarted, and the first block paid the transfer.

**Cause.** They had the cancel in memory only, and take nothing from followers until they are ready. By then the transfer, which was on a disk, had been proposed.

**Fix.** A producer stores a forwarded cancel as it does a client's.

**The same loss with the steps in another order.** A cancel that a follower took after the restarts, or had only on its disk, reached nobody: a node that starts in a halt is never ready, and
was no way up. Such a node now takes what followers forward, and sends cancels on, if its disk is fit to be shown. One with an empty or old disk does not, since it would drop a cancel
whose sender it thinks too poor.

**Tests.** `a_cancel_that_a_follower_took_in_a_halt_wins_though_producers_restart` in `crates/sim/tests/cluster/admission/custody.rs`,
`a_cancel_wins_though_every_node_that_runs_has_restarted_in_the_halt` in `halts.rs` beside it, and `tests/regression/run F214`.

**Cost.** A sync at the producer for each admission that has a forwarded cancel. A restarted follower may send a cancel that a block already holds.

**Limit.** A cancel still loses if its node [reaches no other](cancel-out-of-reach.md).
