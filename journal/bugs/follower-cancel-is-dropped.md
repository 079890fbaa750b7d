# F300: a follower's cancel is dropped in silence

**Found by** an independent, model-run test of the core. The first fix of [F169](many-cancels-lose.md) caused it.

**How it showed.** While another key had a block of cancels pending, a follower accepted a cancel 1.4 s before the block that paid its target, 9 times in 12.

**Cause.** The producer judged the forwarded cancel as it does a client's, and refused it, which nobody is told.

**Fix.** A cancel that another node has accepted has a bound of its own, 4 blocks, of which the node's clients can fill only half. The bound for all producers together, 4 blocks and one for each, keeps memory in check.

**Tests.** `a_followers_cancel_wins_though_the_producers_take_no_more_from_clients` in `crates/sim/tests/cluster/admission/floods.rs`, and `tests/regression/run F300`.

**Cost.** Through followers, a stranger can make each of 60 producers hold 64 blocks of cancels, which is 180 MB as they are sent.

**Limit.** Beyond that bound the cancel is still dropped: see [F306](followers-outnumber-a-producer.md).
