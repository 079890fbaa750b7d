# Keeping a large state in memory

## The problem

Among 10 million accounts a uniform transfer cost the state 21 µs, and a producer held 20,000 a second. The large day has 25 million. The aim is 3 µs for a transfer and 9
for a token's, within 5 GB of memory, with the same roots and proofs, and with nothing slower or larger at 400,000.

`state_bench transfers` measures it. It reads the senders and rewrites the rows as the ledger does, keeps three versions alive as a node does, counts checkpoints and pruning,
and checks every balance after a restart. Figures are processor µs for one transfer, in blocks of 100,000.

There were two causes. With a node's cache of 192 MiB, at 10 million, on a busy Zen 5:

| | All | Read | Write | Free | Checkpoint | Prune | Bytes written |
| --- | --- | --- | --- | --- | --- | --- | --- |
| release 0.3.0 | 20.4 | 5.3 | 8.1 | 0 | 5.5 | 1.6 | 1,952 |
| the same with 3 GB of cache and 2.5 GB unsaved | 6.6 | 0.5 | 4.7 | 0.7 | 0.5 | 0.2 | 185 |

1. **The state did not fit.** Nearly every bucket was read from a file, hashed, changed, written and pruned for the sake of one row.
2. **A chunk in memory was slow to reach and to replace.** The profile of the second row is flat. Touching and counting the references of a changed branch's 16 children is 15%, the
   allocator 8%, the cache's hash table 7% and BLAKE3 9%. Nearly every hot line waits for memory, one miss at a time.

Raising the two settings is no cure, since a node would need room for both: every chunk is unsaved before a checkpoint, and cached after it.

## The roofline

A transfer among 25 million consecutive accounts changes 1.9 buckets of about 1.1 KB, and 0.9 branches of 570 bytes. So it hashes 2.7 KB, which is 0.5 µs with AVX-512 and 1.1 with AVX2,
and it must fetch 3.8 KB from memory, the sender's bucket included. [An arena that is changed in place](../experiments/arena/README.md) does little else. It has no inserts, forks,
readers or recovery, and takes 2.3 to 2.8 µs on a quiet Zen 3, where release 0.3.0 with room for everything takes 9.5 to 12.2.

## The options

| Option | For | Against |
| --- | --- | --- |
| An arena that is changed in place, with an undo list and a log of rows | The least work: no copy, allocation or reference count | Only the newest version has its chunks. The final state, which every read, proof and checkpoint uses, is two blocks older, so its chunks would be rebuilt from undo lists under a lock that execution holds. Record dates and long calls keep versions for days. A state that outgrows memory needs today's store as well. Peers ask for chunks by hash, so those must be written anyway |
| A branch and its buckets in one allocation, with changed rows laid over them | One allocation and one count for a changed branch | By arithmetic it moves 9 KB for a transfer, where copying buckets moves 8. Not built |
| Immutable chunks, whose links point straight at them | Forks, snapshots, proofs, sync, recovery and every file stay as they are. One mechanism serves any size | It still copies each changed bucket, and counts references |

**The third was built.** The files did not change, so every earlier home, backup and peer works as it did, and the tests of crashes and damage kept their meaning. It does not reach the arena: see
[the misses](#the-misses).

## The design

- **A link points at a cell,** which has the chunk's hash and may hold the chunk. A checkpoint marks the cell as saved and leaves the chunk in it. So there is no table by hash, and a replaced chunk
  is freed with the last version that has it. That is why the default cache could grow from 192 MiB to 3 GiB without a small node growing.
- **The cache is a clock over weak pointers to cells.** Evicting a parent drops all below it, so a parent has three lives and a bucket one. Two `Store::open`s of one root no longer share memory.
- **Dirty chunks of trees borrow the cache's room,** all but 256 MiB. Blobs do not, so frozen pages are written as often as before.
- **Borrowing removed a bound on the restart.** A payout's work was bounded only by the memory that it dirtied. [The time that blocks take](#bounding-a-restart) now bounds it.
- **The machine bounds the cache,** at half of its memory beyond 2 GiB. The other half is for the system's file cache and the allocator's waste.
- **A backup keeps a small cache,** since it may run beside its node.
- **Blocks wait for a checkpoint that has fallen behind.** Nothing had bounded what changed while one was written, and checkpoints run at a low priority. This was found by reading, and no node was seen to die of it.
- **Chunks that are read together are hashed together,** 128 keys at a time. One at a time, BLAKE3 was 19% of the profile of a state that did not fit.

## What each change gained

On a Zen 5 with 50 to 120 runnable threads on its 32 cores, at 10 million accounts with room for all of them. Runs in one row ran at the same time. Rows cannot be compared, since the load and the number of blocks differed.

| Change | Before | After | Where |
| --- | --- | --- | --- |
| room for the state: the cache's size, and lending it | 20.4 | 6.6 | everywhere |
| cells in place of the table, a branch in one allocation, and prefetching in place of loads | 6.4 | 5.1 | write 4.6 to 3.7, read 0.5 to 0.3, free 0.7 to 0.55 |
| the same, for a token's transfer | 26.7 | 16.5 | |
| fetching the paths of 128 changes together | 4.53 | 4.56 | nothing. Kept for the next row, which it makes possible |
| hashing cold chunks together, with a cache of 192 MiB (one after the other) | 5.0 | 3.6 | the read alone |
| leaving the rest of a bucket unparsed when its totals stay, and fewer clones | 5.68 | 5.70 | nothing. Kept, since it removed a stack |
| huge pages | 4.56 | 4.14 | a tenth. Left off, as [before](state-store.md) |
| prefetching at all, at 5 million | 6.7 | 4.8 | read 0.76 to 0.32, write 4.8 to 3.6 |
| [a pool of dead buckets](../experiments/spare-buckets/README.md), at 5 million | 4.8 | 4.7 | nothing, and the peak rose from 1.2 to 1.9 GB. Dropped |
| prefetching a chunk's content on a single lookup | 16.5 | 17.0 | nothing. Dropped |

**Wrong guesses.** I took the write for a chain of cache misses, and expected the window of 128 to halve it, and the pool to take off a fifth. The children of a branch were already fetched together, and what is left is spread thinly.
A first version let a listing keep every branch that it passed. A branch with its 16 cells is 2 KB where it was 0.8, so one pass over a register emptied a small cache. A test caught that.

At 400,000 a transfer in a block of 4,000 went from 6.9 to 4.5 µs, and in one of 100,000 from 1.0 to 0.9. A lone producer ran the first 150 s of dividend day three times with each store. It took 698, 697 and 648 MB
before and 656, 604 and 625 after, on 0.3 cores. The waits of those runs were ruled by the machine's load, and say nothing.

## At 25 million

`state_bench transfers --accounts 25000000` on two cores of a Zen 3, three runs each. All ran at once, beside two nodes that were loading members, and the first run of each kind was the slowest.

| | µs | Bytes written | Peak GB | Packs, GB |
| --- | --- | --- | --- | --- |
| a transfer, release 0.3.0's store with a node's settings, 10 blocks | 40.0; 28.6; 27.9 | 2,362 | 0.8 | 4.6 |
| a transfer now, with `--cache-mib 3072`, 40 blocks | **12.1; 7.6; 7.6** | 414 | 4.2 | 4.8 |
| a token's transfer now, in 64 blocks of 20,000 | 29.2; 20.9; 23.6 | 965 | 3.2 | 4.2 |
| a credit in order, before | 0.89; 0.71; 0.66 | 63 | | |
| now | 0.54; 0.48; 0.43 | 66 | | |

The store opens in 0.5 to 0.8 s, and has read and checked all 25 million balances after 5 to 6 s. With the same room for everything, the old store took 9.5 to 12.2 µs on such a machine with nothing else running. So most of the gain
is the room, and the cells are what lets one setting give it.

## Bounding a restart

A checkpoint is no longer forced by memory that has borrowed the cache's room, and one restart at 10 million took 11.0 s where the old store's took 3.2. Only transactions and extensions were counted towards a checkpoint.

| Option | For | Against |
| --- | --- | --- |
| count effort | every node checkpoints at the same heights | a transfer counts the same whether it takes 1 µs or 20 |
| measure the time, and checkpoint when it is up | true of every kind of work and every machine | no two nodes have a state in common for a joiner |
| **measure the time, and halve the period** | the same, and a slow node's heights include a fast node's | up to twice as many checkpoints as needed |
| a log of rows between checkpoints | far fewer bytes | it needs differences of nested trees and snapshots. Not built |

A period may take 10 s, and is at least 8 blocks. A restart also replays what came while the last checkpoint was being written, with a cold cache, so 15 s is not guaranteed.

**It has a price.** At 60,000 uniform transactions a second among 3 million, a node made two or three checkpoints in 36 s, where it had made one. They and pruning took 1.4 to 2.0 µs a transaction, up from 0.6 to 0.9,
and all writes rose from about 740 bytes to 940. At 80,000 skewed transfers a second among 400,000, no further checkpoint fell in a run of 24 s.

**Its gain is shown only in the simulator,** where the one slow node of four checkpoints more often. Real nodes that were killed at block 62 of loading, at about 2 million members, were ready after 7.0 s before and 7.1 s after.
The count of calls had already covered that case. A payout at 25 million was not timed.

**Checkpoints still fall on all producers together,** at a low priority. Waiting for a turn would keep an old version in memory and lengthen the restart. At 25 million one takes 8 s of every 20, so turns would overlap anyway. That was only reasoned.
Sealing already goes block by block, and the index's merges differ from node to node.

## A restart that only seemed slower

At 400,000 members on a quiet machine, a restart after a dividend at 300 ms blocks took 0.65 s in 0.3.0, and about 3 s now. After loading at 2 s blocks it took 1.6 s, and 2.4 to 4.9 s now.

**Wrong guess.** Release 0.3.0 also checkpointed after 180,000 calls, or 96 MiB of changes whatever the cache could lend. Each rule was put back by itself, and neither added a checkpoint in either case.

**After a dividend, the measurement was at fault.** Both releases checkpoint only at blocks 64 and 128, and the run ends near block 128. So the length of the run decides whether a restart replays nearly a whole period, or nearly nothing.
`scenarios/compare` now waits for a new period before the dividend. These are restarts of one producer on a busy machine, in seconds.

| Killed | 0.3.0 | Now |
| --- | --- | --- |
| as soon as the export had ended | 4.11 | 1.60 |
| at block 136, when each had written 197 MB | 0.63 | 0.61 |
| with just the dividend to replay | 1.17; 1.35; 1.51 | 1.29; 1.26; 1.27 |

**After loading, 0.3.0 was probably lucky.** Its changes for 400,000 members lie right at its limit. With a limit of 88 MiB it checkpointed at block 11 of about 13, and restarted in 2.6 s. With the usual 96 it made no checkpoint on the busy machine, and took 7.7 and 8.0 s.
Its 1.6 s suggests a checkpoint at the very end, though that was not observed. A node now checkpoints at block 8, and took 4.0 s when killed at block 15, and 0.2 s just after its checkpoint at 16.

So the node was not changed then. A lower `REPLAY_MS` would not help here, since a period is already at its least of 8 blocks. A checkpoint at the end of each burst of work would, but at heights that no two nodes need share. [That was built later](uniform-keys.md#at-400000-members).

## A slow disk (F730)

Pruning gets the writer only between checkpoints, so where one follows another it might never end. This was found by reading. In a test that holds a pruning up, the packs grew fifteenfold. Checkpoints now wait for it, and blocks wait for them.

`tests/regression/cases/recovery/cuts_on_a_slow_disk.py` gives a real producer 400,000 accounts, a cache of 4 MB, syncs of 50 ms and 5,000 uniform transfers a second, and cuts the power three times. In one run it took at most 311 MB and
4 packs, and every acknowledged transfer and every balance was right. No limit on memory was enforced by the system.

## Sharing an update between two threads

A large update was parted where it had about half of its changes on each side. But all members' accounts lie in one slot of the root, and theirs are the cold buckets, so one thread had nearly all the work. A slot with a quarter of the changes is now parted further down.

`state_bench transfers --accounts 6000000 --senders 240000 --cache-mib 300 --blocks 15 --transfers 70000`, three runs in turn on a busy Zen 5:

| | The median block by the clock, ms | Processor µs a transfer |
| --- | --- | --- |
| before | 502; 347; 406 | 9.8; 9.1; 10.4 |
| parted further down | **232; 243; 243** | 8.6; 9.3; 9.0 |
| and the index's places fetched 32 at a time, for cold reads and checkpoints | 255; 234; 229 | 9.4; 8.5; 8.1 |

The last was tried since one load is 95% of a lookup in the index. At 25 million it gave 17.9, 15.7 and 19.1 µs against 17.2, 18.2 and 18.9. That is within the noise, so it was dropped.

## What the tests were shown to catch

Six bugs were planted one at a time. A cell saved before its chunk was readable, totals skipped although they had changed, and a cache that did not give up lent room each failed a test. A cache that never noted a use passed, and so
did chunks that were read together and not compared with their hashes. Each now has a test that fails on it. The sixth, changing a saved branch in place, cannot show: the clock's weak pointer already prevents it.

## The misses

**The aims of 3 and 9 µs are missed,** by 2.5 times each on the Zen 3. Checkpoints and pruning are 1.2 µs of a transfer's 7.6, since chunks are still written whole. A token's transfer follows two paths by itself, one miss at a time.

**No whole node was measured at 25 million.** The peak above is the store's alone, and 1 GB over its cache. Rows grow when their accounts first send, so buckets move to larger size classes and leave the allocator's pages part empty. That this is
the cause was only reasoned.

**A state that does not fit is no faster.** With 192 MiB at 10 million, a transfer took 20.1 µs against the old store's 17.3 in the same minute, and 20.0 by itself once cold chunks were hashed together. A cold branch now makes 16 cells.

**A transfer takes about three times the arena's time.** On the busy machine the arena took 1.3 µs at 10 million, and this store 4.2 without checkpoints. No function is over 8% of the profile.

| Share | Goes to | What would remove it |
| --- | --- | --- |
| 21% | the allocator, and the first write to each new chunk | changing in place. A pool of dead buckets did not |
| 12% | BLAKE3, of which a third is each chunk's last block, hashed alone | nothing in the library |
| 12% | counting and freeing the 16 children of each copied branch | changing in place |
| 13% | reaching chunks: a lock, a count and a cell before the bytes | changing in place |

A design that gets the arena's time and keeps versions would share one buffer among all versions of a branch's buckets, change it in place, and leave old rows to the older versions. It was only reasoned.
