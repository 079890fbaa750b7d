# The cost of a step

## The problem

P4 makes 25 of 499 computations step in every block, however short the slot. At 200 ms blocks producers fell behind, and at 2 s blocks one that
had been away ran only three blocks a second.

One producer alone on a 2-core virtual machine (AMD EPYC, family 26), with a disk of 3,000 operations and 125 MiB a second, under the fast profile's
dividend day, took this for each block of 200 ms: 69 ms of processor time to run it, 25 to write checkpoints and 11 to prune. It wrote 10 MB a block.

What the profile and three small trials showed:

- **A step dirties 69 pages, not 32.** The contract's heap does not start on a page, so each of its writes changes 146 words of one page and 10 of the next.
  That is 41.5 KB changed in 283 KB of pages.
- **No one function was to blame.** BLAKE3 was 15%. The rest was spread over what is done for each chunk, nearly all of it misses of the processor's cache: three
  lookups in the cache of chunks and four pins to find a page, four copies of it, and 34 chunks of the tree of pages rewritten beside the pages themselves.
- **Writing to a file is dear on these machines: 3.3 ms for each MiB.** Freed memory goes back to the host, and each new page of the file cache faults it in again.
  A script that wrote 64 MiB files took 3.2 and 3.5 ms a MiB when it removed ten at a time, and 1.4 when it removed one for each that it began.
- **They do drop their file cache.** Of a file that was not touched, half was gone after 80 s and five sixths after 190 s, with 7 GB free. At 2 s blocks a page
  is next read 200 to 400 s after it was written. So the guess in [coming-back.md](coming-back.md) was right.

## The roofline

| For a step of the load contract | Least, µs | Why |
| --- | --- | --- |
| 250,000 fuel | 125 | the interpreter's 0.5 ns |
| reading 69 pages from the file cache | 100 | a system call and a cold copy each |
| hashing what is written | 20 | 150 KB at 8 GB/s |
| writing it | 200 | 150 KB at 1.4 ms a MiB |
| all | 450 | 11 ms for a block's 25 |

A page is the unit of hashing, and 34 of a step's pages change by 29%. So 3.4 bytes are written for each that changes, at the least, unless those pages are kept as
differences too.

## What each change gains

`cargo run --release -p marrowgate-treasury --example steps heaps` on one quiet machine of that kind, with each change taken out by itself, in turn. Times are µs of the processor
for a step, and include the first computation's spare units, which then added a third. Changes that cannot touch running gave it 826 to 1,030, so that is its noise.

| | Running | Checkpoints and pruning | KB written |
| --- | --- | --- | --- |
| before all of them, three runs | 1,263 to 1,344 | 875 to 1,092 | 425 |
| **with all**, two runs | 934; 1,016 | 348; 336 | 192 |
| without rows of 128 pages | 1,196; 1,198 | 434; 426 | 198 |
| without patches | 977; 975 | 505; 532 | 296 |
| without hashing the pages that were read together, after the step; one run | 1,098 | 343 | 192 |
| without letting half-dead packs wait; one run | | 316 | 225 |
| without removing packs one at a time; one run | | 362 | 192 |
| without marking shard by shard; one run | | 329 | 192 |

The last three gain nothing that this benchmark can tell, beside the bytes. It writes as fast as it can, so freed memory is reused before the host takes it. In a whole node,
checkpoints and pruning together fell from 36 ms a block to between 12 and 15, and the 2.4 times that the script above gave for paced removal was not measured again by itself.

A later change also joins the pieces of many pages side by side, where only their leaves had been hashed so. On a busy machine, in turn, running a step fell from 1,042 and 1,078 µs to 965 and 864.

**The largest single waste was scheduling.** An endless computation that offers no tip was given four tenths of every slot, and later one slice of 2,000 units. That was about 40%, and
then by arithmetic a quarter, of all steps' work, for nobody. A slice is now no larger than the effort on offer.

## Designs that were weighed and not built

| Design | Why not |
| --- | --- |
| Smaller leaves | The 146 changed words are spread over the whole page. Leaves of 1 KiB would spare 3 KB of each write's 8, and have a table four times as large. Patches spare 4. |
| A difference for every changed page, in the state | To write 2 bytes for each changed one, differences must pile up until they are as large as the pages. The state would be 1.5 GB on average, and a wiped node would need 160 s. |
| The same only on disk | By arithmetic 127 KB a step in place of 135 and the patches, for two reads a page and a pruning that must follow them. |
| One blob for all the pages of a step | Good for this contract, which returns to its pages in the same order. One that writes at random would read 2 MB a step. |
| Not writing pages at every checkpoint | They must be somewhere, and a gigabyte does not fit in 800 MB. A page lives 300 blocks, so only checkpoints further apart than that would spare any. |
| Trusting a page's checksum, and not hashing it | The index knows 40 bits of a hash, and a checksum does not say which pack a record came from. Hashing 69 pages together keeps the guarantee at about a third of the cost. |
| Steps side by side | The producer that takes the load has no second core to spare, and a node that comes back waits for its disk. |

So **a step writes 4.6 bytes for each that it changes, against a target of 2**. It was 10.2, and 3.4 is the least for whole pages.

## Payouts and tallies

The same benchmark with 400,000 members, in µs of the processor for each, on the same machine. Most of the gain in folding is that of rewriting the accounts in one pass, which was made for transfers.

| | Before, two runs | After |
| --- | --- | --- |
| a member paid, until the payout lands | 1.56; 1.39 | 1.25; 1.24 |
| and until it is folded | 3.37; 3.01 | 2.13; 2.07 |
| and its checkpoints and pruning | 0.93; 0.77 | 1.69; 1.14, which was not explained |
| a vote tallied | 4.68; 3.05 | 1.32, in one run |

A tally walked the tree twice for each vote, once for the price and once for the value, and hashed each key to count its effort. A reader now keeps its path, and in a step a key
that lies in the last one's bucket counts no further effort. Scans and staging no longer allocate for each member, and credits that come in order are not sorted.

**A member paid costs 3.2 to 3.8 µs, against a target of a third of 3.8 to 4.3.** The profile is flat, and the wrong guess was that allocations were the cost. 400,000 random keys make 65,536 buckets of six,
in each of three trees, and each bucket is looked up in the cache (10%), put there or taken out (7%), hashed, indexed (4%) and written. Each of those misses the processor's cache. Buckets five times
as full would be the cure. Their size is part of every root and proof, so changing it means rebuilding every tree in the first block of new rules, and that was not attempted.

## In whole nodes

4 producers on separate 2-core machines at one site, with `scenarios/tally.toml` and the fast profile of the time: 200 ms blocks of 300,000 units. One run, with no violation. A payout to 400,000 alone was final after 1.11 s and 6 blocks.
**The tally took 9 blocks, or 1.8 s, against a target of 1.5.** No node took more than 0.53 cores or 392 MB.

On the same machines a payout to 10 million, beside 2,000 transactions a second, took **150 blocks and 30.2 s, against a target of 20**. Release 0.1.0 took 77 s at 1 s blocks, on other hardware. Every balance was right.
The nodes took 0.49 to 0.59 cores and **809 to 842 MB, against 800**. It ran 500,000 units a block, as the small payout did, and no two blocks were over 316 ms apart. So it was held by what a block may run,
and not by the machines. The others' p50 was 182 ms but **their p99 2.9 s**, nearly all of it in admission. That was not explained. Loading the members took about a quarter of an hour.
