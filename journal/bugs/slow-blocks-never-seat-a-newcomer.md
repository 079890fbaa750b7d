# F1047: with slow blocks a newcomer got no seat

**Found by** an independent, model-run test of changes of the chain.

**How it showed.** With blocks of 31 s, a change that all had approved was never decided.

**Cause.** A node's word counts for a minute, and was repeated only every four blocks. The nodes' words then never counted together.

**Fix.** A node repeats its word once that would lapse within two slots, and waits about 15 s at most for the last one to land.

**Test.** The case `consensus/slow_blocks_never_seat_a_newcomer`, which fails on 0.4.0. Also `a_newcomer_gets_its_seat_however_long_blocks_take`, with slots of up to a minute.
