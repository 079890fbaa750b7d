# F346: a cancel dies with the producer that took it

**Found by** an independent, model-run test of the changes to followers and clients.

**How it showed.** In a halt one producer took a payment and another its cancel, and each had the other's batch. The second died, the rest returned, and the payment was made, in 7 tries of 19.

**Cause.** A flush held only the batches of the producer that answered it.

**Fix.** A flush also passes on the other authors' batches that hold a cancel. They keep their hashes, so no copy is held twice or checked twice.
Nothing proves whose such a batch is. So it is taken only until its author has flushed, and only within 2 blocks of its kind, where it displaces nothing.

**Wrong guesses.** Passing on only the cancels of one's own transactions misses a target that comes through a follower. Passing on only in a halt misses a leader that links just after the first block ([F410](cancel-loses-after-a-heal.md)).
Sealing them again under one's own name would put a copy from every holder into blocks.

**Cost.** A producer that returns gets the pending cancels from every peer, up to 32 MiB for each round of asking. A liar can add 2 blocks of cancels in the names of absent producers.

**What is left.** Cancels beyond those bounds, and one whose other holders have all restarted, still depend on their own producer ([F280](cancel-out-of-reach.md)).

**Tests.** `a_cancel_that_one_other_producer_holds_wins_though_its_own_is_dead_or_out_of_reach` and `cancels_in_anothers_name_are_taken_only_while_it_is_not_heard_and_only_two_blocks_of_them` in `crates/sim/tests/cluster/halts.rs`, and `tests/regression/run F346`.

**What is left is now part of the fault model**, and no page promises that a cancel wins. [What an acknowledgement promises](../what-an-acknowledgement-promises.md) has the argument.
