# F214: a follower's cancel loses when producers restart in a halt

An independent, model-run test of cancels under faults suspected it from the code, and the simulator showed it.

**How it showed.** In a halt, a producer took a transfer and a follower its cancel. Both running producers were restarted, and the first block paid the transfer.

**Cause.** They had the cancel in memory only, and take nothing from followers until they are ready. By then the transfer, which was on a disk, had been proposed.

**Fix.** A producer stores a forwarded cancel as it does a client's.

**Test.** `a_cancel_that_a_follower_took_in_a_halt_wins_though_producers_restart` in `crates/sim/tests/cluster/admission/custody.rs`.

**Cost.** A sync at the producer for each admission that has a forwarded cancel.

**Limit.** A cancel that a follower takes when every running producer has restarted in the halt reaches none of them before the halt ends.
