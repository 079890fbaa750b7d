# Transactions travel ahead of the block

## The problem

A leader that sends its block to 59 peers sends 40 MB at 2,000 transactions a second, and 1 GB at 50,000.
Its peers then check every signature between the slot and their vote, and signatures are the largest cost
that a node has. This is one producer's CPU time for a slot of 100,000 transfers among 4 producers:

| Work | ms |
| --- | --- |
| decoding and checking signatures, its own clients' included | 1,500 |
| executing | 378 |
| admitting its own quarter | 118 |
| logging, checkpointing and clearing the pool | 107 |
| the replica's own thread | 22 |

## Batches ahead against blocks from the leader

Both ran in the model that `state-root.md` describes; nodes send at 1 Gbit/s. Each
cell is the range over four or five blocks, from the slot until all have the block final.

| Producers | Offered a block | One way | Batches ahead | The leader sends |
| --- | --- | --- | --- | --- |
| 60 | 4,000 | 0.25 ms | 68 to 93 ms | 377 to 412 ms |
| 16 | 4,000 | 45 ms | 224 to 229 ms | 298 to 308 ms |
| 16 | 40,000 | 0.25 ms | 229 to 313 ms | 913 to 1,247 ms, and one block of 11,425 in 174 ms |
| 4 | 100,000 | 0.25 ms | 414 to 586 ms | 1,190 to 1,362 ms |

In the last two rows the leader's design also fell behind the load. Batches ahead have costs too: a
transaction must arrive 70 ms before the slot unless it reaches the leader itself, a proposal can name a
batch that a voter lacks, and the same transaction can be in two batches.

[spreading.md](spreading.md) tells how a busy author's batches reach the others.

## When to seal

The plan was a batch every 100 ms. But sealing early makes no transaction faster, because the block waits
for its slot anyway. All that it does is spread the checks. At 2,000 a second each of 60 producers would
send 20 batches of 3 transactions a slot: 1,200 hashes in each proposal, and too few signatures for a
batched check to pay. Sealing only once, just in time, would put all the checks (80 ms) into the last 70 ms.

So a light producer seals at gaps that halve: 1,570, 770, 370, 170 and 70 ms before the slot. With 60
producers a block then names 201 batches, and the last seal carries a twentieth of the slot's traffic. A
producer with 64 transactions in hand seals at every 100 ms step. The fixed grid was not measured.

## An author who withholds

A lying author can send a block's worth of batches to the leader alone. Then 59 producers ask the leader
for 20 MB each, and the round fails. Three defences were considered:

- **Acknowledgements**, so that a leader names only batches that a majority holds. That adds a trip
  between sealing and proposing, and about doubles the messages, on every honest slot.
- **A fixed quota** of 1/60 of a block. It is safe, but a network whose clients all use one producer
  would run at a sixtieth of its capacity.
- **An equal share as a penalty.** Room that others leave is anyone's. But whoever had to fetch an author's
  batch in a round that then failed holds that author to an equal share for a while. One attack teaches every
  voter at once.

The third was chosen, since it is free while nobody lies. A first draft penalised any fetch. That would have
punished an honest producer whenever its peers' checks fell behind, and so cut capacity just when it was
needed. Its weaknesses: each liar can still fail one round per turn of all producers, and since batches are
unsigned, a lying leader can get an honest author held to its equal share.

## Keeping an acknowledgement

A transaction leaves the pool only when a confirmed block holds that very id. Dropping it once its nonce is
used would be cheaper, but the loser of a nonce would then vanish with no outcome.

For abandoned blocks the plan was to read their transactions back from the block log. The log does not say
which of them this node acknowledged, so every node would have sent all of them again. Instead the inbox
stays on disk until its transactions are final, with marks of the form "all before here are in block B or
its ancestors". A mark counts while B is on the chain, and whatever follows the last one that counts is
read back. Restart, fork switch and state sync then need no code of their own.

## Under overload

Four real producers on one shared machine were offered 110,000 transfers a second for 20 s. Blocks stayed
full at about 110,000 transactions, at most 2.4 s apart, and the largest node used 873 MB.

The pool first held four blocks. Offered twice its capacity, one producer then gave every accepted transaction a wait of three slots that bought
nothing, since one block in hand is enough to fill the next:

| The pool holds | Final a second | p50, p99 | Most resident |
| --- | --- | --- | --- |
| 4 blocks, one run of 5.5 minutes | 57,709 | 6.5, 8.2 s | 1,266 MB |
| **2 blocks**, three runs of 8 to 12 | 57,825 to 57,884 | 2.5, 4.0 to 4.3 s | 938 to 1,051 MB |

One block would not do, because a block stays in the pool until it is confirmed. The price of two is that a burst of more than that, sent to one node, is told to retry sooner.

Resident memory crept up in some runs, and **the wrong guess was a leak**. An allocator that counts live bytes by size showed none: in
each 40 s from the second to the tenth minute the mean was 534 to 575 MB, with 35 million transactions gone through. For five minutes about 40 MB moved from blocks of 256 to 511 bytes
to blocks of 512 to 1,023, and then stayed. The 200 to 300 MB above the live bytes are the allocator's; why they grew in one run of three was not found.
