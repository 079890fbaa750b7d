# Uniform keys over 25 million accounts

## The problem

`scenarios/uniform.toml` must hold 40,000 transactions a second on 2 cores during a payout, with a p99 within 3 s. [It had not](large-day.md#40000-a-second-at-25-million).
A sender waits up to 2 s for the slot, so nearly every block of 80,000 must execute in 900 ms. A slower block also lowers the node's capacity, and those who are then refused wait for 10 s.

Here the node had two cores that nothing else used. It shared its memory and last cache with 24 overloaded cores, in a virtual machine on a Zen 5.
Version 0.4.0 took 650 to 1,200 ms for most blocks. A call graph during the payout gave these processor times for one block:

| Part | About, ms | Of which |
| --- | --- | --- |
| writing 150,000 accounts, on both cores | 640 | a third fetches their chunks, and 16 ms sort the addresses |
| 8,000 calls, on one core | 210 | 55 ms find rows, and 45 keep the sets of keys by which effort is counted |
| reading the senders | 25 | |

The hottest lines wait for memory. A lookup in the packs' index is one probe of a hash table, yet it took half as long as reading the chunk from the system's file cache. That pointed at the table of pages.

## The changes

- **Huge pages, once the state's files take 4 GiB.** The allocator can only be told at its start to ask for them. So it now always asks, and the program has the system refuse, unless it is a node with such a state.
  The benchmarks in `examples/` do not refuse, so compare them with their earlier figures under `MIMALLOC_ALLOW_THP=0`.
- **The second core fetches the recipients' rows while the first runs the calls.** An earlier trial on an overloaded machine had shown nothing.
- **Keys lie inside the sets that count effort,** and members' addresses are copied once before they are sorted.

## What they gained

Each row is one run from the same loaded home, in the order in which they ran. The first two figures are the median time to execute a block. Every whole run checked all balances without a violation.

| Build | In the first 20 s, ms | From 40 to 80 s, ms | p99; its worst 10 s, ms | Refused at first | The dividend lands, s | Memory, GB |
| --- | --- | --- | --- | --- | --- | --- |
| 0.4.0, while call graphs were recorded twice for 10 s | 912 | 870 | 6,648; 13,317 | 1,011,643 | 115 | 4.8 |
| 0.4.0 with huge pages, for 80 s | 688 | 700 | | | | |
| all three changes, and the excuse (below) | 767 | 599 | 2,815; 3,111 | 0 | 79 | 4.7 |
| the same without reading ahead, for 80 s | 880 | 707 | | | | |
| all three and the excuse | 816 | 678 | 2,890; 3,197 | 0 | 88 | 4.7 |
| 0.4.0 | 816 | 740 | 3,016; 3,309 | 4,750 | 94 | 4.6 |
| all three and the excuse | 752 | 619 | 2,852; 3,189 | 2,500 | 84 | 4.6 |
| **all three, as they were kept** | 816 | 584 | 2,899; 3,290 | 0 | 79 | 4.6 |

By themselves, huge pages and reading ahead each seem to take up to a fifth off a block. But the two runs of 0.4.0 differ by nearly as much, since the machine's other load varied. The third change was not measured by itself.
**Most of the earlier miss was the busy machine:** on its own cores, and without the profiler, 0.4.0 missed by only 16 ms.

A node that was killed 60 s into the payout was ready again after 8.6 and 9.6 s. Folding took 84 or 85 s, which its count of effort decides. The home ended at 19 to 20 GiB.

**These runs flatter a machine of 8 GB.** The home lay in memory, so no read or sync waited for a disk. Early blocks read tens of thousands of cold buckets each, which a disk of 3,000 operations a second cannot serve.
The producer was also alone, so it spent nothing on peers.

## What was not kept, and what is left

[Excusing one slow block](../experiments/one-slow-block) was meant to stop the refusals. In the simulator, an overloaded chain then kept 89.7% of its peak instead of 91.2%, where its test asks for 90.
Excusing only blocks that were not full failed too. The runs above had the first version.

The aim of 80,000 a second was not run. It allows 5.6 µs a transaction, and a warm block takes about 7. The node would also need well over its two cores, since 40,000 take 1.3 during the payout.
The worst waits come in the first 20 s, while the cache is cold. Warming it at the start, fetching calls' rows ahead, and keeping a payout's credits out of the cache were not tried.

## At 400,000 members

**A restart after loading** replayed the heavy blocks since the checkpoint at block 8. A node now also checkpoints at the first idle block after 1.5 s of slow ones. These are alternating runs of `scenarios/compare` on a busy machine.

| | 0.3.0 | Now |
| --- | --- | --- |
| the restart, s | 1.93; 1.91; 7.34 | 3.47; 0.58; 0.63 |
| the disk just before it, MB | 118; 91; 63 | 113; 154; 153 |
| transfers refused at first, of a million at 50,000 a second | 0; 0; 9,250 | 0; 6,650; 0 |

In the first run that checkpoint had not been written when the node was killed, and the reason was not found. The price is that the disk grows now, and not at block 64.

**The refusals were not explained.** Release 0.3.0 has them too. Eight further runs, with a probe that would have recorded the door's reason, had none.
