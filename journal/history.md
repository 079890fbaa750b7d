# History: a window, and coded pieces behind it

## The problem

One log was both the write-ahead log and the archive. At 2,000 transactions a second it grew by 287 bytes for each, and the receipt index by 32
more: 55 GB a day on every node. The only remedy, `keep_blocks`, deleted what nobody could replace. A node that had fetched a state could
never get the blocks before it.

## Taking the log apart

The log kept its format and became a window. What changed is that nothing else lives in it: its index follows from its records
([damage.md](damage.md)), and the archive and both indexes read final blocks from it, on threads that no block waits for.

The plan was one log with group commit for blocks, votes and final marks. Votes stayed in a file of their own. That file's identity is how
a producer knows a copy of its disk, and damage to its end must be judged more strictly than damage to a block. The one sync that sharing a
file would have saved is the block's before the first vote, and two files give that too, by syncing side by side.

## What vouches for a piece

| Option | For | Against |
| --- | --- | --- |
| the pieces' root agreed on chain | one certificate serves | a change of the rules. A block's validity would depend on background work, or the root would be one leader's word |
| no signatures: group pieces by the root they claim, decode each group, check the chain of hashes | nothing to collect | a block's hash covers neither its state root nor its outcome, so liars could serve true blocks with false receipts |
| **producers sign the table among themselves** | no rule changes, and format 1 gets it as it is. It covers roots and outcomes | one poll of all by all for each segment |

A seal needs one signature more than the liars that finality survives. A final quorum would have been simpler to state, but a producer
that missed the blocks cannot sign, so one wiped disk of three would have left a segment unsealed for ever.

The same bytes on every node rule out a general compressor, whose output may change with its version, and certificates, which differ
from node to node. Signatures and addresses are 93% of a packed transfer, so a compressor had little to gain.

## Outcomes are kept

They follow from the blocks, and the plan was that only archives keep them. But the usual receipt packs into one byte. With them in the
segment, any node answers for any block, and a new archive needs no replay before it can find transactions.

## Accounts as numbers, on archives only

A transfer packs into 137 bytes where it could take 74, because a batch names few addresses twice. Producers reach their aim without
more: a piece of 1.79 MB and 12 kB of seal for each 128 s is 1.22 GB a day. An archive took 33: 22 for the blocks and 5.6 for each index.

| Option | For | Against |
| --- | --- | --- |
| a dictionary in each segment | segments stay independent | 112 bytes by estimate, and a reader would fetch its 9 MB for one block |
| one for the whole chain, in the shared encoding | pieces shrink too | each segment would depend on all before it |
| a general compressor, with the addresses as its dictionary | no knowledge of the format | not tried: a C library, and quick match finders skip over data that looks random |
| **the archive's own dictionary, applied to stripes as it stores them** | the shared bytes do not change, and a stripe's hash checks the result | one damaged file spoils many wholes, so a chain of 3 producers or fewer, which has no pieces to mend them from, goes without |

The encoding puts each batch's addresses in a row, so the archive finds them without decoding anything. With [smaller
entries](receipt-index.md#at-250000-a-second) in both indexes, one segment of 256,000 transactions on a network of 60 took:

| MB for 128 s | Before, with 4 producers | After |
| --- | ---: | ---: |
| the whole | 32.8 | 20.8 |
| new addresses, which end once all 400,000 have been seen | | 1.0 |
| the receipt index | 8.3 | 3.5 |
| the index by account | 8.3 | 2.4 |
| GB a day | 33 | 18.7 |

Signatures are 11 of those 18.7. Ten million accounts that are all equally busy would gain little, since a dictionary ends at two million.

## The size of a stripe

Simulated ordinary links, 60 producers of which 21 lie and 19 are down, blocks of 5,000 transfers from one sender. The slowest of 8 blocks:

| Stripe | A piece carries | At a producer | At a follower |
| --- | --- | ---: | ---: |
| 1 MiB | all 60 hashes (3.7%) | 320 ms | 3,320 ms |
| **256 KiB** | its Merkle path (1.5%) | 160 ms | 1,780 ms |

A producer draws on 40 connections and a follower on one, which loss makes slow. So a follower's time goes with the bytes that it fetches
beside the block. A block of 4,000 transfers among strangers is half as large again, and will take a follower more than 2 s on such a link.

On real machines, 60 producers (five to a machine, with ordinary links for each machine) had 21 paused and 19 killed. Twelve blocks of 4,000
transactions were then read from each of three producers, by a client at one site, and each reply was 700 kB:

| The client is | ms |
| --- | --- |
| at the producer's site | 325 to 540 |
| 40 ms away | 761 to 2,297 |
| 60 ms away | 956 to 3,017 |

So the gathering takes about 0.4 s, and the rest is the reply on one lossy connection. Two of the 36 took over 2 s. Paused producers
only withhold; wrong pieces are tested in the simulator.

The follower in that run gave nothing. A producer that hears no majority gives no places, so that its followers look elsewhere, and the
follower had no link to ask on. Keeping one for old blocks alone was not built. Looking into it showed that an upstream could feed new blocks and keep
back old ones for ever, so a follower now asks its spares too.

## Absent seats

Waiting for every producer would keep every whole for as long as one was down, which among 60 is nearly always. Agreeing on who is absent
would have been a second consensus. Instead each producer decides alone, by a rule that can only keep too much: it deletes a whole when it
has heard that somebody holds each piece, and if the likely stand-ins stay silent it keeps the piece itself. A first draft counted patience
in blocks, so after an upgrade every old segment was overdue at once, and the 19 slowest producers would have been stood in for by all.
Patience runs from when a final quorum is first seen to hold its pieces. At 120,000 transfers a second its 512 blocks would be 15 GB, so
the first stand-in comes once a quarter of the window has been logged. Later ones keep the long wait, since each packs a segment again.

## What the tests found

- Wiping producers one after another left a segment that nobody could seal. Each had been counted as whole again while the blocks that
  its state sync skipped were still in the open segment. `lacking_segments` now counts that one.
- The index in memory took 430 bytes a block in a B-tree, which doubled what a node without finality keeps. Dense pages take 136.

A review found two more, and proved each with a test:

- A copy of a running node can hold segments that its log lacks, and after `--trust-disk` the chain may go on differently. The first fix
  marked them as damaged, but a damaged seal was still trusted when the segment had to be fetched, and the node served a block of the lost
  branch. They are now renamed out of use at the start. Deleting them would have cost a node that lost only its log all its history.
- With 3 of 4 producers restored from copies, the sound one had every block in its log and half a stripe in its pieces. It served only the
  piece, and later deleted the log on the strength of a count of pieces that no longer held. Being asked for a whole now makes it seal
  the segment again and count anew.

## A segment that too few hold

Producers that lose their disks come back by a state, so they lack the start of the open segment. With half of them wiped, too few could
sign it, and it stayed with its last holders for good.

| Option | For | Against |
| --- | --- | --- |
| sync only to states at segments' ends | no new message | the segment that has just ended is still open to it, and heavy load makes other checkpoints |
| check a holder's blocks by the chain of hashes | no trust | outcomes and state roots are under no hash |
| replay the segment | no trust | nobody has the state before it, so that is a replay from the genesis |
| take one holder's whole table if nobody disputes it | one message | no producer may have all 64 blocks, and one who has a few cannot dispute a table |
| **the same for each block, once a final quorum has answered** | as safe as finality: a final quorum ran the block, so an honest holder is among the answers | a liar can delay the seal by disputing, until as many as make a seal agree |

The argument needs honest producers not to forget. Disk format 1 let them, so there a liar might be the only holder, and its segments
still need a seal's worth for each block. A producer that votes for a block, never hears that it is final and then jumps also forgets it,
and for that block counts as a lost disk.

## The index by account

| Option | For | Against |
| --- | --- | --- |
| credits in the outcome | no replay | 19 MB in the block that lands a dividend, on every node. Old blocks lack them |
| note them while the block first runs | nearly free | an archive that joins later has none of the past |
| **run the final chain again** | one path for new, fetched and format 1 blocks, and no block waits for it | a second state, and execution twice |

On one producer at 2,000 a second, the second run took 0.04 cores and 64 MB, in one pair of 60 s runs on a busy machine. A node that is an
archive only by default starts it at the first request, so a devnet pays nothing until then. Transfers get a hint each way in the
receipt index's structure. A call's credits go into a Merkle tree beside the second state, which makes the two durable together.

## A new archive

A follower joined 4 producers that kept only pieces. Each had a 2-core machine, over three sites with fast links. The history was 2.1 million
transactions in blocks of 4,000, which is 1,040 s at the user's pace. Seconds from its start, in three runs each:

| | Held every block | Had the index by account |
| --- | --- | --- |
| 6 stripes under way, and a rest after each | 35 to 41 | 64 to 65 |
| up to 64 while they come within 200 ms; the next block is decoded while one runs; faster execution | 17 to 19 | 28 to 31 |
| no rest on a fast link, and the next segment begun before this one ends | **7.5 to 8.2** | 21 to 23 |

Over loopback the first row had met the aim of 100 times, which hid that it was 27 times over real distances. The last is 127 to 139. Every
transaction could be found after 11, 14 and 20 s, or 51 to 98 times; why that varies was not looked into. The index by account, at 46 to 49 times,
cannot begin until block 1 is here, and then runs the chain at about 7 µs a transaction beside the receipt index. Fetching the oldest first would overlap the
two, for about 70 times. It stays newest first, since those are the blocks that people ask for, and a producer's survey needs the later segment.
A network of 60 was not timed.

## Logging beside deletion

A lone producer on a quiet machine logged blocks of 4,000 transfers four times a second, and deleted a file of 35 MB every 16 s. Three
machines, with the time to pack, write and sync each block:

| ms | Median | 9 in 10 | Longest |
| --- | --- | --- | --- |
| within a second of a deletion, 35 blocks each | 2.9 to 4.4 | 4.3 to 8.6 | 7.3 to 17 |
| at other times, 477 each | 2.6 to 2.8 | 3.9 to 5.5 | 10 to 33 |

The median meets the aim of 5 ms and the tail does not, with or without a deletion: it is the disk's sync. On a disk of 125 MiB a
second a block's 570 kB take 4.4 ms by themselves. There the times were 2 to 18 ms, and 2.5 to 9.4 around two deletions.

## Background writes

Packs were synced every 4 MiB, the receipt index every 16. All background writers now sync every 1 MiB. On a disk of 125 MiB a second that
bounds a vote's wait behind one of them at 8 ms, by arithmetic. On a fast, shared disk the gain is within the noise: a 4 KB synced append had a
p99 of 12.7, 8.4 and 12.1 ms beside 4 MiB syncs, 6.8, 8.0 and 11.9 beside 1 MiB, and 8.8 to 10.0 alone. Beside the deletion of 72 MB files
its worst was 14 to 18 ms, and alone 9 to 17. Deleting takes no lock that a writer holds, where it used to rewrite the index under one.

## Left open

Pages of frozen memory are still written whole at each checkpoint. Deltas would make a pack's chunks depend on each other, which pruning
and damage both rely on their not doing.
