# Coming back over ordinary links

## The problem

On 60 producers with 100 Mbit/s, 0.5% loss and CUBIC, in the middle of dividend day with a gigabyte frozen, a wiped producer was not back after
430 s and 2.5 GB. One that had been away for 60 s took 21 s. A joiner on a 2 Mbit/s line never got a state of 14 MB. Reading the code gave three causes:

1. Peers keep two final checkpoints, and under churn they write one every dozen blocks. So the target was pruned in under a minute, and each new
   target had new pages.
2. Eight requests of 2 MB were out at once, to at most a few peers, with a fixed time-out of 4 s. One lossy connection between sites carries 2 to
   3 Mbit/s, so a reply took 6 s and was thrown away.
3. A missed block's batches, 700 kB, came from one peer, with a first time-out of 500 ms.

## The roofline

| | Bytes | At 94 Mbit/s of payload |
| --- | --- | --- |
| the state | 1.07 GB | 91 s |
| blocks made meanwhile and since the checkpoint, about 58 | 40 MB | 3 s, and their replay |
| 30 missed blocks | 21 MB | 2 s, and their replay |

The churn is not in this table, and must not be: 40 steps can rewrite 80 MB a block, which is three times the link.

## Options

| Option | Judgement |
| --- | --- |
| Follow the latest checkpoint faster | cannot end when the churn exceeds the link |
| Replay from the genesis | ends, but grows with the chain's age |
| Ask peers to write a checkpoint at an agreed height | every peer would have the target, but a stranger could make nodes write, and final certificates skip heights |
| Always keep the checkpoint of the last multiple of 64 | costs every node up to a second state on disk, all the time |
| **Lease a checkpoint that peers already have, then replay blocks** | costs disk only while somebody fetches. Chosen |

Only the last was built. It needs many peers to share a checkpoint. They nearly do: all write at multiples of 64, and between those the trigger is
the dirty bytes, which follow from the blocks. The joiner draws a height with a weight of the cube of the peers that offer it.

For the size of requests I first meant to tune a window by its replies' delay. A simpler rule does the same: a peer may have on the way what it
delivered in the last 0.75 s, plus 16 KiB. Each delivered byte makes room for another, so it doubles each round trip, and settles where a reply takes
0.75 s. The same rule over all peers handles a thin line of one's own. In a queueing model it fills lines from 1 to 100 Mbit/s to over 85%, from 1 peer or 59.

## What went wrong

- **Leases outlived their use.** A joiner that turned to a new target kept its old leases for a minute, filled all three places, and was then offered
  its own stale state. Now a peer holds one lease at a time.
- **The size of a chunk is unknown when it is asked for.** The top of the tree has small chunks, so the estimate fell, and the first pages of 4 KiB
  overfilled a 1 Mbit/s line: 131 chunks timed out and came twice, and the sync fetched 1.20 times the state. A request now names where its reply should
  stop, which brought that under 1.1.
- **A second jump.** With short blocks the chain moves more than `sync_gap_blocks` during a sync, which would have started another, for ever. A node now
  jumps for distance only once until it has been ready. This was found by reading.
- **Nothing was missing, so nothing was asked for.** Two seeds of 100,000 left a producer behind for ever. It had to undo confirmed blocks, and a damaged
  block kept it from recomputing the state at the fork. It held every header, and a state was only asked for when blocks were missing. A state that
  cannot be recomputed is now a reason too.
- **A jump across a fork.** After a lone producer was restored with `--trust-disk`, a follower that held the lost final blocks fetched the new history's state,
  and went on calling a lost transfer final. A jump now waits until one of the peers' certified blocks links to the node's own chain, which costs no trip since
  both are asked for together. That left the jump unchecked once the block had left the peers' windows, so it is then recalled from the pieces. After 5 s without it the jump went ahead.
  Both halves were unsound. Blocks of the lost branch that were already in the tree counted as a link, whichever branch the state was on, and a time-out shows nothing. Now the peer that offers a state
  also names its own block at the asker's final height, the archive is asked only if it cannot, and with neither the node waits and says why. Jumping and setting the old blocks aside was the other
  way out. It was not taken, since the one case that needs it is the one in which those blocks may be the last copy.

## Results

60 producers of 2 cores on separate machines over three sites, ordinary links with CUBIC, 2,000 transactions a second spread over 48 of them, a payout and
499 computations. One run. The times are from the start of the process until it is ready and voting. Machines differ by up to a factor of two.

| | Before | After | Received |
| --- | --- | --- | --- |
| one wiped | not in 430 s | about 110 s | 1.18 GB, with the live traffic |
| ten wiped at once, all at one site | not tried | 103 to 107 s for eight | 1.16 GB each |
| away for 60 s, two nodes | 21 s | 15 and 17 s | 29 MB |

The wiped nodes received 12.0 MB/s throughout, which is the link's limit. The load ended about halfway through the run of ten, so it says little about
others' waits. The run's p99 was 2,481 ms and its worst 10 s 3,295 ms, at about the time when the ten were killed.

A follower that joined one producer over 100 Mbit/s, while 500 computations rewrote their whole heaps, was ready after about 94 s and 990 MB. Before, it was
at block 0 after 300 s and 2.4 GB. That is one run on one busy machine.

Two of the ten fetched their first blocks before they had chosen a state, were then no longer empty, and replayed all 380 blocks: in 53 and 88 s, with 330 MB.
So on a young chain blocks beat state, and a node could choose by size. It does not yet.

The estimate of the state's size, from 4,096 sampled paths, was 893 MB for about 1,070. It reached "0 s left" 18 s early.

**The node that was away misses its target of 5 s, and not for the network.** Its batches arrived at 7 MB/s until the window of 16 blocks was full. It then ran three blocks a second.
A producer that never stopped spent 100 ms a block on steps over the whole run, and one of the two spent 230. The first had read 1.2 GB from its disk with 5 GB
of memory free, so these machines seem to drop their file cache. Twenty-five steps touch 800 pages, which at 3,000 operations a second is 270 ms.
That is an inference from those counts, and not a profile. If it holds, 40 blocks need 10 s on such a disk, and only holding the frozen gigabyte in the process would help.
