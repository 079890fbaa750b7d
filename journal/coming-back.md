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
- **A second jump.** With short blocks the chain moves more than `sync_gap_blocks` during a sync, which would have started another, for ever. So a node
  jumped for distance only once until it had been ready. That was wrong for a node that runs blocks more slowly than they come: it held every header, never asked
  for a state again, and fell further behind. It now jumps again when it has lost another `sync_gap_blocks` since its last jump.
- **Asking the file cache first.** To read around a page only when it was cold, a read was first tried with `RWF_NOWAIT`. That try itself starts a small read, which
  split each window of 64 KiB into three operations. The disk's counters showed it: 20,000 to 24,000 reads of 19 KB for one return. While reads are cold the try
  is now left out, and they average 49 KB.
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

60 producers of 2 cores on separate machines over three sites, ordinary links with CUBIC, and dividend day through one producer for 11 minutes. One run, at `bfb94ed`.
The times are from the start of the process until it is ready. Machines differ in speed by up to five times. The middle column is an earlier run, with the
leases and the pacing above but before [steps were made cheaper](cost-of-a-step.md), and with the load spread over 48 producers.

| | Release 0.1.0 | With leases | Now | Received | Target |
| --- | --- | --- | --- | --- | --- |
| one wiped | not in 430 s | about 110 s | **154.5 s** | 1.14 GB for a state of about 1.0 | 150 s; 1.3 times |
| ten wiped at once | not tried | 103 to 107 s for eight | 104 to 109 s for eight; 121; 167 | 1.16 to 1.18 GB each, for about 1.08 | 200 s; 1.3 times |
| away for 60 s | 21 s | 15; 17 s | 3.4; **6.6; 8.1; 15.1 s** | 23 to 28 MB, for the middle two | 5 s |

The bytes include the live traffic. The run had no violation, and its p99 was 2,402 ms. While the ten came back, the p99 of each 10 s was between 2,324 and 2,520 ms, but for one of 2,688.
Before and after, it was between 2,230 and 2,490, but for one of 2,609. So **one window of twelve was about 0.3 s above the usual, where 0.2 is allowed**.

The one wiped node fetched steadily at 7.8 MB/s, where most take the link's 12. The cause was not found. It chose a checkpoint at no multiple of 64, which fewer peers may have held.
So did three of the ten, which took 105, 121 and 167 s.

Two more cases ran on separate machines, with one producer:

| A follower joins | Release 0.1.0 | Now | Target |
| --- | --- | --- | --- |
| over 100 Mbit/s, while 500 computations rewrite their whole heaps | at block 0 after 300 s and 2.4 GB | 101 s and 1.08 GB, for a state of about 1.03 | 150 s |
| over 1 Mbit/s with 40 ms of delay and 0.5% loss, for a state of 15.5 MB | | 147 s, which is 1.19 times the line's; 1.14 at `cc1dc0b` | 1.3 times |
| the same over 2 Mbit/s, at `cc1dc0b` | never | 68 s, which is 1.09 times | 1.3 times |

Those computations change about 21 words of each page, so patches now absorb a part of their churn. The simulator's test fills 512 bytes of each.

On a young chain blocks beat state. In the earlier run two of the ten fetched their first blocks before they had chosen a state, were then no longer empty, and replayed all 380 blocks:
in 53 and 88 s, with 330 MB. A node could choose by size. It does not, and which of the two an empty node does is a race.

The estimate of the state's size, from 4,096 sampled paths, was between 17% under and 14% over.

### The node that was away

**Three of four miss the target of 5 s, for their disks.** These machines drop their file cache, so a step's 69 pages are cold.

| Took, s | Disk reads | MB read | Running blocks: wall; processor, s | |
| --- | --- | --- | --- | --- |
| 3.4 | 3,250 | 139 | 2.5; 1.4 | |
| 6.6 | 5,378 | 273 | | its blocks held the 50,000 waiting calls |
| 8.1 | 3,045 | 150 | | the same |
| 15.1 | 10,750 | 523 | 11.4; 3.7 | and 3.2 s to start |

At 125 MiB a second, 523 MB alone take 4 s. Two changes account for the gain. [The benchmark](cost-of-a-step.md#what-each-change-gains) has the one in processor time. Reading 64 KiB around a cold page
is the other: before the fix above, two of four producers on such a disk took 8.5 and 7.1 s, with 23,762 and 20,228 reads. They were not separated on 60 machines.
Reads still wait one after another. Reading the next steps' pages while the last one runs would hide up to the processor's share, and was not built.
