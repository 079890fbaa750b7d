# Blocks before requests

## The problem

On [the large day](large-day-on-rules-6.md) a producer that fell behind never recovered. Its blocks ran for 186 ms of each second, and were queued for a core for 1,148.
Even at the others, the threads named `api` were ready to run for 1.7 s of each second. There are only two threads for requests, so most of those were the threads for their blocking work, such as reads of the state.
Each had a third of a block's weight, and there can be eight for reads alone. Linux shares a core by thread, so together they outweighed the block.

A checkpoint has the lowest priority. If requests starve it for long enough, blocks wait for it too.

## Options

| Option | Outcome |
| --- | --- |
| Raise the priority of blocks, or of a checkpoint that blocks wait for | It needs privileges. A thread cannot even get back a priority that it has given up |
| `SCHED_IDLE` or the greatest niceness for all requests | Not built. They would also yield to every other program, and [a niceness of 5 had already cost senders 180 ms](wait-on-machines.md#what-each-change-gained) |
| A lower priority for links and signature checks | Not built. The next block waits for those, and the checks already leave a core to a running block |
| A fixed share of time for requests while a block runs | Not built. It needs to know the cores, and wastes them where the block has one anyway |
| **Pause requests in proportion to how long the block was queued** | Kept. It costs nothing while there is a core to spare |
| **A niceness of 11 in place of 5 for their blocking work** | Kept. A dozen such threads now weigh as much as the block's |

A pause is three times the block's wait and at most 20 ms. At a node that is behind it is fifteen times and at most 200 ms. When four times `checkpoint_bytes` are unsaved, the waits of the checkpoint and of pruning count as the block's own.
Every pause ends with the block. Votes keep the block's priority: they are brief, so Linux owes them time whenever they wake.

## A flood

[`flood.py`](../experiments/packets) runs four producers at 12,000 transactions a second, nearly all token calls. One has 2 cores and no senders, and 64 connections ask it for a block's outcomes without pause.
It is stopped for 8 s. The build is the optimised one for tests, and each line is one run, in which no answer was wrong.

| | Blocks on a core; queued, in ms of each second | The same while it catches up | Reads a second |
| --- | --- | --- | --- |
| before | 190 to 235; 316 to 435 | 572; 696 | 78 to 102 |
| with pauses | 183 to 216; 356 to 398 | 533; 341 | 88 to 93 |
| and the lower priority | 159 to 177; **111 to 150** | 485; **212** | 104 to 111 |

The threads that votes pass through were queued for 7 to 48 ms of each second throughout.

Both builds caught up on 2 cores. The trial's standstill came only with one core, which other programs shared:

| One core | Blocks behind, 4; 8; 12; 16 s after the stop | Blocks on a core meanwhile, ms of each second | Reads a second meanwhile |
| --- | --- | --- | --- |
| before | 3; 3; 3; 3 | 226 to 303 | 23 to 37 |
| now | 3; 1; **0**; 0 | 362 to 419 | 4 to 15 |

**A wrong guess** was that pauses would be enough. They stop new work from being begun, but each of these reads takes 18 ms, and eight go on through a short pause.

## What it cannot do

The worst-hit producers also received 32,700 packets a second, which cost the kernel and the tunnel about half of their cores. A node cannot give that time to its blocks. It can only answer more slowly, and [clients must not come straight back](request-queues.md).
