# Executing a block of transfers

## The problem

Among 60 producers a block of 100,000 transfers took a second on the clock, and that was most of the wait above the slot ([rate-among-sixty.md](rate-among-sixty.md)). A rate of 120,000 a second
is a block of 240,000, which must go from proposal to vote in a few hundred ms, on two cores that also check the next block's signatures.

## The roofline

The traffic is the bench's: 400,000 accounts of which 20,000 send, four of them a tenth of all, and recipients by Zipf's law. The counts come from walking a trie over those keys.

| Transfers in a block | Accounts changed | Buckets | Branches | MB to hash |
| --- | --- | --- | --- | --- |
| 4,000 | 5,685 | 5,454 | 3,326 | 4.4 |
| 100,000 | 53,148 | 36,367 | 4,369 | 18 |
| 200,000 | 76,265 | 45,072 | 4,369 | 22 |
| 400,000 | 111,553 | 53,569 | 4,369 | 25 |

So the tree's work is nearly constant from 100,000 on, since most of it changes in every block. A binary tree would hash about as much, so the shape, and with it every root, stays.

| For 100,000 transfers, on one Zen 5 core | Least, ms | Why |
| --- | --- | --- |
| applying them | 3.5 | a flat, prefetched table takes 35 ns a transfer from cold caches |
| reading the transactions, and writing receipts | 5 | 30 MB and 19 MB, at about 10 GB/s |
| copying the changed chunks | 3.6 | 18 MB read and as much written |
| hashing them | 3 | BLAKE3 in 16 lanes |
| all | 15 | |

The disk is not on this path. A checkpoint writes the same 18 to 25 MB however many blocks it covers, so its cost for a transfer is set by how often it comes.

## Where the time went

A profile of `blocks 400000 skewed`, on a busy machine: looking rows up in the block's table and waiting for them was the largest part. A recipient's row was read from the tree, decoded, cached, encoded and
written, though nothing depends on it. Then came following dirty links, freeing old chunks, and sorting keys of 32 bytes. Nearly every hot line was a load that missed the processor's cache. BLAKE3's own share was small.

## The design

The roots are those of the first release, so no rule changed and old blocks replay through the same code.

- **The flat table lasts one block.** One that lasted would need an undo log for forks, a second source of truth for proofs and sync, and a GB for 10 million accounts. What it would save is reading the senders, an eighth of a block's time.
- **A credit does not read.** It is added up in the table, and the pass that rewrites the tree adds it to what it finds. Only senders are looked up. Folding and refunds gain the same way.
- **That pass splices buckets as bytes**, with no allocation for a row, and hashes them in 16 lanes while they are in the processor's cache.
- **Lookups go in groups.** The table's index is our own, because a library's does not tell where it will probe. Keys go down the tree 128 together, a level at a time.
- **There is no fast path beside a plain one.** Every transaction takes the same `apply`. Tests hold the table and each kind of update to the root of plain writes. Leaving out the clearing of a hash, or the lock against pruning, each failed one.
- **A checkpoint waits while blocks are large.** At 120,000 a second the old rule wrote nearly every account after every block: 4.5 µs a transfer among 60, with pruning. Now a transfer counts an eighth of its bytes towards the limit,
  and memory that the next block will free by itself is allowed for. So a restart may replay 4 million transfers, not 280,000. After 50 s at 100,000 a second, a killed lone producer was ready in 2.8 s; the worst case was not timed.
- **A busy node keeps its freed memory.** An earlier trial of that gained nothing ([throughput.md](throughput.md)). On a virtual machine that returns free pages to its host it matters more. And the delay is only half of it: the allocator gives back any range
  of 32 MiB at once, whatever the delay, and a block's receipts are 46 MB. A quiet node keeps the usual settings, and so its size.

## What each change gained

`cargo run --release -p marrowgate-ledger --example blocks 400000 skewed`, in median ms a block, on a virtual machine of two Zen 5 cores that ran nothing else. Runs of one version differ by up to a third, and the old code's largest blocks by more.

| | 4,000 | 100,000 | 240,000 | 500,000 |
| --- | --- | --- | --- | --- |
| before, three runs | 15.4; 15.6; 18.3 | 137; 150; 162 | | 1,068; 575; 606 |
| the table, credits that do not read, and the one pass, two runs | 11.8; 12.8 | 80; 111 | | 334; 393 |
| and freed memory is never given back | 12.2 | 90 | | 257 |
| huge pages in its place | 12.0 | 90 | | 282 |
| both | 11.9 | 84 | | 277 |
| freed memory kept for a minute, and our own index | 10.7 | 74 | 170 | 287 |
| **and large ranges are kept too**, three runs | 12.0; 11.5; 10.3 | 83; 75; 78 | 145; 126; 132 | 239; 179; 209 |

The three parts of the second row were built together, and not timed apart. Keeping large ranges cut the page faults of a run from 1,010,000 to 82,000. Over 1.6 million accounts, whose buckets are four times as large, a block of 240,000 takes 205 ms.

| Also tried, on a busy machine | Outcome |
| --- | --- |
| fetching a freed branch's children together | freeing fell from 8% of the profile to 5%. Kept |
| portable code for a lane's last block | no gain: 109 ns against 93 |
| [checkpoints that free nothing](../experiments/hot-checkpoints/README.md) | the block after one is about 40 ms quicker. The worst blocks of four pairs were 226, 224, 190 and 326 ms without it, and 199, 245, 201 and 292 with it. Not kept |

**Wrong guesses.** I expected the table to bring applying near its limit of 35 ns, and it took 230 to 390 before large ranges were kept. Huge pages were expected to help most, and added nothing to keeping memory.

## On a real node

One producer on two cores of an 8-core machine, with the bench on the others, 50 to a request, and no archive. Release 0.1.0 and `03f62eb` ran in turn, each with its own bench. No check failed.

| | Release 0.1.0 | Now |
| --- | --- | --- |
| 50,000 a second: executing a block of 100,000, mean ms | 199; 221; 240 | **95; 101; 102** |
| the same: peak MB | 578; 570; 570 | 481; 439; 432 |
| 2,000 a second, one to a request: cores | 0.392; 0.388; 0.390 | 0.363; 0.366; 0.368 |
| the same: peak MB | 401; 364; 423 | 387; 377; 368 |
| the same: p99, ms | 2,133; 2,135; 2,135 | 2,097; 2,095; 2,096 |

The six runs at 2,000 a second ran at once, three nodes to a pair of cores, for 132 s. With 4 s blocks at 60,000 a second, a block of 240,000 took **145 ms**, and the executing threads 0.55 µs a transfer. The node stayed at 697 to 721 MB.
At 100,000 a second it had a p99 of 2.4 s on 1.3 cores, and peaked at 1,017 MB. Neither run was longer than a minute.

Beside those 100,000 a second, one client's reads took, as median and p99: an account 1.1 and 12 ms, its proof 0.8 and 10, a transaction 2.3 and 23, and 1,000 balances 3.4 and 26.
An export of 400,000 rows took 1.9 to 2.4 s on the idle node, and 3.1 to 3.5 s beside 100,000 a second, with the same bytes. With that treasury in its state the node peaked at 1,155 MB.

**The worst gap was in looking outcomes up.** A client that sent 333,000 votes ended with "outcome unknown", in both of two runs. Each receipt in an old large block was read from the log by itself, which suits one lookup, and 10,000 ran past a request's 20 s.
Now a block that is sought 32 times among the last four is decoded and cached, and the same run ends with the right tally.

## The misses

**100,000 transfers take 0.45 of the first release's time, and the aim was a quarter.** When last split, a block of 74 ms was reading the senders 10, applying 23, sorting 3.5 and rewriting the tree 38, on two threads. The tree costs about 2 µs for each changed bucket,
against 0.2 for copying and hashing it. The rest is cache misses on scattered allocations: each chunk is a cell and a body, and the free lists that they come from are cold.

An arena that holds a branch with its buckets would remove most of those, and was not built. It would save perhaps 25 ms a block at any rate. But a small block changes one or two buckets of a branch's sixteen, so it would either copy 6 KB where it
now copies 1, or keep mostly dead arenas alive, and the user's own rate must take no more memory. Executing batches before they are ordered was not built either. Receipts are still 192 bytes in memory.

**10 million accounts cost 4.3 times the processor time of 400,000, and the aim was 2.** Both became cheaper, and the smaller more. These are single runs of uniform transfers, with checkpoints and pruning.

| | 400,000: ms a block; processor ms | 10 million | Ratio of processor time |
| --- | --- | --- | --- |
| 4,000 a block, before | 28.6; 54 | 71; 196 | 3.6 |
| now | 18.5; 41 | 55; 180 | 4.3 |
| 100,000 a block, before | 268; 379 | 1,440; 4,234 | 11 |
| now | 140; 295 | 1,138; 3,289 | 11 |

The cache holds a fifth of that state, so nearly every bucket is read from a file, checked, written and pruned, and the smaller state pays none of that. In the profile, which includes setting up, the kernel's clearing of pages is 16%, BLAKE3 on single chunks 11%
and the cache 7%. [state-store.md](state-store.md#ten-million-members) has the designs that were tried. So uniform traffic over 10 million accounts cannot reach the top rates on two cores.

## Calls

A released vote was about a quarter host reads, a fifth the interpreter, and a fifth copying its path through the storage tree. Starting the module and its fresh pages were 2 to 3%.

Gathering a block's writes for one pass was ruled out, because a key's price depends on the tree as each call finds it. So the tree is changed **in place** wherever nothing else can reach a branch. That is exact by construction, and saves the same copies.
Pruning finds readers by their pins, so it waits while a link is between two of them.

`cargo run --release -p marrowgate-treasury --example calls 400000`, in processor µs on the quiet machine, three runs of each. The later code also has the reader that keeps its path, and a hash set for effort's marks.

| | Before: held; released | Now |
| --- | --- | --- |
| a vote | 12.2 to 13.6; 52 to 59 | 8.3 to 9.7; 36 to 41 |
| an import's chunk of five members | 14.5 to 20.4; 142 to 188 | 14.2 to 15.4; 132 to 146 |

An import gains little: its keys are scattered, so most of its branches are met once between two commits, and are copied either way. A token's transfer was not timed by itself.
