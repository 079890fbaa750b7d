# F2690: a producer that is behind fetches a block that lost, and stands still

**Found by** [the large day](../where-the-time-goes.md#why-a-producer-stood-still) on ordinary links, with release 0.5.0.

**How it showed.** Producers that were 25 blocks or more behind all stopped at one height, while the chain went on. Twelve stood at block 974 for 25 to 138 s, and then went on together.
Eight stood at block 1,100, and seven of those had not moved after 2 to 8 minutes, though the chain was idle by then. They logged "not ready: catching up to block". Nothing was lost.

**What was measured.** At both heights a round had failed, and most healthy producers had passed over a block that they had executed. The stuck producers ran no block and received hardly any batch.
On one of them `Syncer::fetch` was the replica's busiest function. A debugger recorded 300 of its requests. All were for height 1,101 and a hash that began `9323bf`, while the final block's begins `afe431`.

**Cause, by reading.** The producer had heard of both blocks. The one that lost stays wanted until its height is confirmed, and `gathering` lists it first if its hash is lower.
`stripe` asks every peer whose status covers that height. None has the block any more, and `Pipes::answered` lets a peer rest for a second after an empty reply.
Whenever a peer has rested, the same want takes it again, so the block that won never gets a request. What ended the first standstill is not known.

**Fix.** A block that two peers in a row have failed to supply gets no more stripes, until one of them has it. It is still asked of one peer after another, and those empty replies let no peer rest.
Leaving out every block that is off the final ancestry was not built, since a producer that is far behind does not know that ancestry yet.

**Test.** `a_lost_block_that_nobody_has_does_not_keep_a_laggard_from_the_one_that_won` in `crates/sim/tests/cluster/catch_up.rs` hands a laggard such a sibling. Without the fix, a state sync had to free it.
The large day was not run again.
