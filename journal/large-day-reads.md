# Sparing the disk on the large day

On [the second trial](large-day.md#what-gave-way) the disks' reads gave way. The changes below cut the median producer's reads in the surge from 56 MB a second to 6.5, and no disk filled.
**The day still missed by far,** with a p99 of 329 s. The processors gave way this time, the load machine's among them.

## The limit

A producer's disk allows 3,000 operations and 131 MB a second. Its system has under 4 GB for caching files, and checkpoints write 25 MB a second, which alone turns that cache over in 150 s.
A heap's page is next needed after about 640 s, so by arithmetic the heaps need about 400 cold reads a second, whatever else is done.

## The changes

The first four apply once the packs are larger than the memory that the node's cache leaves. With more memory, a second copy in the file cache costs nothing.

| Change | Why |
| --- | --- |
| The writer notes each new parent's children. | A pruning remembered only the parents that the last one had reached. It still read all new ones, and with them all new packs. |
| A pack that is over a quarter dead is read around a chunk only within a run of reads. | The first idea was to do so in every pack. But a register of 1.6 GB would then warm in 160 s instead of 13. That was only reasoned. |
| What a checkpoint writes leaves the file cache, if the node's cache has kept most of it. | Both caches held the same chunks. |
| Compaction reads stretches of 256 KiB at half of the disk's rate, outside the writer's lock, and then drops the pack from the file cache. It hurries when it is late. | Blocks waited behind it. |
| A read of an account that is in memory stays on the thread that took the request. | [An earlier experiment](large-day.md#the-large-day-on-one-machine) saved two fifths of a follower's time so. This version was not measured by itself. |
| The bench gives each node its own share of the open reads. | One slow follower could take all 2,048. On the second trial, a follower that was half idle was asked only 400 times a second. |
| The bench resumes a list's upload. | A treasurer would. No run has reached that code yet, and it has no test. |

### Each by itself, on one machine

Each row is one run on a busy machine. `--cold` empties the file cache before each block and each pruning, which is the worst case. Operations were not counted.
[A patch](../experiments/disk-switches) turns single changes off.

```sh
state_bench transfers --accounts 3000000 --senders 120000 --transfers 2500 --blocks 150 --cache-mib 190 --dirty-mib 40 --cold --file-cache-mib 100
```

| The disk delivered, in MB | To blocks | To pruning |
| --- | --- | --- |
| without `--file-cache-mib`, so with all four off | 7,729 | 775 |
| with all four | 5,702 | 381 |
| without noting new parents | 5,697 | 766 |
| without the rule for sparse packs | 7,729 | 381 |

In a run without `--cold`, whose state fitted the node's cache, the file cache held 11 MB of 730 MB of packs.

### Each by itself, on the large day

Four followers each did without one change. These are means over the surge's ten minutes. Machines differ, so small differences say nothing.

| Follower | Reads a second | MB a second | Pruning read, MB in all |
| --- | --- | --- | --- |
| the two with all changes | 359; 403 | 5.8; 6.2 | 647; 573 |
| without noting new parents | 573 | **15.3** | **5,618** |
| keeping what it writes in the file cache | 480 | 7.8 | 785 |
| compacting at full speed, and leaving the pack cached | 408 | 6.3 | 648 |
| without the rule for sparse packs | **178** | 5.8 | 338 |

So noting parents gains most, and keeping writes out of the file cache gains about a fifth. The pace of compaction cannot show in a mean, and was not measured otherwise.

**A wrong guess.** The rule for sparse packs saved no bytes there, and doubled the operations. The follower without it also ran a block fastest, in 0.28 s against 0.38 to 0.57.
Once the file cache no longer turns over, what lies around a chunk probably stays until it is used. The rule gains only in the worst case above, and should probably be removed.

## The third trial on sixty producers

The question is whether the disk still gives way with these changes, and what gives way next. One machine cannot say: 67 nodes need over 100 cores and a terabyte of disk, and
the miss appears only where the state outgrows a machine's memory.

It ran `scenarios/dividend-day-large.toml` once, with `--duration 23m`, on `f2b03eac` with these changes and the patch. Links, disks and memory were those of the second trial.
The machines were slower. Loading took 939 s instead of 758. In the surge, the host withheld 7% of the median producer's processor time, and 20 to 48% of six producers'. On the second trial it withheld at most 11%.
It also withheld 26 to 55% of the load machine's. Traffic went through tunnels that use the machines' own cores. So the waits of the two trials cannot be compared closely.

| | Second trial | Third | Required |
| --- | --- | --- | --- |
| the p99; the worst 10 s | 385 s; 462 s | **329 s; 437 s** | 3; 5 |
| the p99 of each 10 s before the surge | 2.5 to 3.4 s | 2.6 to 4.4 s | |
| the same once the backlog had gone | | 2.7 to 2.8 s | |
| the dividend lands | 117 s | 148 s | 600 |
| the list | failed | **failed** | 1,800 |
| the new producer votes | 1,294 s | **1,211 s** | 1,200 |
| final a second in the surge, of 10,000 | 7,000 | 6,700 | |
| reads that were answered and checked | 29% | **14%** | |
| the median producer's disk in the surge: reads; MB a second | 1,174; 56 | 396; 6.5 | |
| the same for the busiest | 2,035; 97 | 1,058; 19 | |
| producers with a full disk | 16 | none. The median kept 5.2 GB free, and the fullest 0.7 | |
| a producer's most memory | 4.7 to 5.7 GB | 4.4 to 5.6 GB | 7 |

No answer was wrong. All 25 million balances and 1.7 million reads matched the book, and no node announced another root. The bench counted 17 violations: the list, 14 ordinary calls that were parked, and
two nodes that it could not check at its last block, the leaver and the newcomer. Twelve minutes after the bench had ended, all 67 nodes gave the same root for block 1,788.

### The misses

**The waits.** A block must run in 900 ms, which allows 45 µs for each of the surge's 20,000 transactions. The median producer took 0.6 s a block, as on the second trial, and was 44 to 79% busy.
While 19 producers are cut off, finality needs all of the other 41. One of those had half of its time withheld, and took 1.8 s a block, so nothing became final for 80 s.
The backlog could not drain within the surge, because the chain made at most about 10,000 a second final. That producer later stood at block 773 for minutes, and was ready only half an hour after the partition. Why it stood was not found.
So the earlier verdict, that it was the disk and not the processor, was only half right.

**The reads.** Each of the six followers answered about 420 a second of its 3,300, while it was 39 to 60% busy. The bench did not ask for more. Its machine was 84% busy or withheld, it fell 226 s behind,
and it held 19,923 connections where 20,000 files were allowed. So this run does not show what the followers can do, and the bench's own delay is in every wait.

**The list.** Its ids were looked up at about 1,000 a second, where 12 million in 30 minutes need 7,000. After 144,000 the client gave up on its node, and the bench resumes only an upload.
Views run at the lowest priority, and that node was about 80% busy. Whether that or the load machine was the cause was not found.

**The newcomer** needs about 500 s on its link. It chose the state of block 748, which is no multiple of a period, and of its six sources only one went on serving that state. The others answered with next to nothing.
So for over seven minutes it fetched 1.4 MB a second, where the second trial had 8. It then turned to block 976. A fetch turns to another state only when it has stalled, and not when few sources serve it. That is not fixed.
The load ended 945 s after the newcomer's start, so its last blocks were empty. Its estimate of the state's size was 1.35 GB, for about 6.

### Why a list's upload grows a node

That is still not known. One node with a cache of 400 MB grew from 790 MB to at most 1,050 over a list of 3 million rows, and fell back to 850 afterwards.
One guess is that new chunks of another size push out small ones, and leave the allocator's pages part empty. It was not tested.
