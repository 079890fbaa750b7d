# F550: repeats of final transfers take a node's reads away

**Found by** an independent, model-run test of overload among 60 machines. After 80 s of overload, one node's API was still jammed 12 minutes later.

**How it showed.** Twelve clients each sent 4,000 final transfers again, from ten busy blocks, and left after 3 s with no answer. A bystander's lookup was answered 8.4 s after that. Every client that fails over sends such repeats, and a stranger can copy them from blocks.

**Cause.** There were three.

1. To answer `known`, the node read the receipt of the nonce's winner. That takes the whole packed outcome of its block and one batch, a millisecond or more, under the one lock for reading blocks.
2. Those reads ran in the lane of all other reads, and one request could hold a place in it for 20 s. The metrics used that lane too.
3. The server did not notice that a client had left: see [F551](abandoned-simulations-run.md).

**Fix.**

1. The index alone now shows that a transaction won its nonce. It has a hint for the id and one for the nonce, and both name the same receipt only for the winner. A rival's id meets that by chance once in 2^40 tries, under a secret salt, and would then be called `known` while its status stays unknown. A block that was abandoned leaves hints that do mislead, since the rival often takes the very same place in the new block. So the index notes the heights at which it has abandoned a block, or may have in a crash, and at those it reads the block as before. An index of release 0.3.0 has no such notes, so all of its heights count as abandoned.
2. A lookup is first tried from memory. If it needs a block from disk, it moves to a lane for old blocks. A list is looked up in turns of 5 ms, in the order of its blocks, and queues again after each turn. Reading old blocks no longer evicts the three newest from the cache. The metrics have a lane of their own.

| The case, on a busy machine, once each | Verdicts within 3 s | The bystander's answer |
| --- | --- | --- |
| before | none | after 8.4 s |
| after | all 48,000, in 0.7 s | at once |

**Options that lost,** all only reasoned.

| Option | Why not |
| --- | --- |
| Keep each winner's id in the index | 32 bytes a transaction, where the whole index takes 14 |
| Add check bits of the block's hash to each nonce's hint | 4 or 5 bytes a transaction and a new file format, to save noting a few heights |
| Offsets into the outcome, so that one receipt is read alone | the id is known only by hashing the transaction, and a batch has one checksum, so the batch would still be read whole |
| Only a budget for old blocks | it protects the bystander, but an honest client that fails over would wait behind the flood |

**Left.** The refusal of a rival names the winner, and the status of an old transaction needs its receipt. Those still read the disk, in their own lane, on one core at most.

**Tests.** `the_loser_of_a_fork_has_not_won_though_its_rival_takes_its_very_place`, `a_quick_lookup_reads_no_block_and_old_blocks_do_not_evict_the_newest`, the seeded oracle of the index, and `tests/regression/run F550`.
