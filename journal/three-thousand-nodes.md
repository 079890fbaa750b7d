# Dividend day among 3,000 nodes

## The question

Does the tree of followers carry a whole dividend day at the full size of 3,000 nodes? The aims are a p99 of 2.6 s for senders who use followers, a lag of 400 ms at p99, and no wrong answer.

The [largest run so far](runs-of-the-first-release.md#followers) had 765 machines for 70 s, on release 0.1.0. It paid 40,000 members, and had no other computations, no waiting calls and no killed leader. The tree has been redesigned since.

One machine cannot answer this. With 499 computations of 2 MB, every follower holds a gigabyte of frozen memory, so 3,000 of them need terabytes. The simulator has room for the tree, but it runs no contracts there and charges nothing for the processor.

The plan is a rehearsal on about 100 machines, with a tree that is as deep and machines that are as crowded, and then one run on as many of 1,000 as can be had. The scenario is `scenarios/followers.toml`.

## In the simulator

The example `tree` ran on ordinary links, with one seed for each row. The larger trees had a lighter load so that they fit in memory, which flatters them, since fewer packets are lost.

| Producers; followers | Transfers a second | Deepest level | Lag; a sender's wait, p99, ms | The same while a fifth are lost | Longest lag then |
| --- | --- | --- | --- | --- | --- |
| 12; 588 | 2,000 | 8 | 120; 2,330 | 670; 2,630 | 1,090 |
| 60; 2,940 | 200 | 10 | 130; 2,300 | 570; 2,560 | 1,750 |
| 60; 9,940 | 40 | **15** | 170; 2,270 | 650; 2,300 | 1,070 |

## The rehearsal

It had 7 producers on 2 cores each, 295 followers on 93 machines of one core and 4 GiB, and 3 load machines. They stood at three sites, with the delays, the loss and the packets of ordinary links, and CUBIC.

**The sizing was wrong.** On one large machine, a follower went through the whole scenario in 600 MB of memory and 2.2 GB of disk, so four seemed to fit. On the small machines the cores were full while the heaps were being filled, and the followers fell up to 29 s behind.
They then took a median of 940 MiB and up to 1,320, where the producers took 600. One machine had only 2 MiB of memory left, and the run was stopped after a minute. A fifth of one machine's profile was the kernel giving out fresh pages.
So the scenario's heaps are now 200 kB, a tenth of dividend day's. Each step still changes as many pages.

The second run went to its end. Every balance and root was right, but the aims were missed by far.

| | Aim | Rehearsal |
| --- | --- | --- |
| a sender's wait in the three parts of the load: p50; p99, s | p99 2.6 | 2.0; **13.0 to 17.2** |
| lag, from the nodes' own logs: p50; p99, ms | p99 400 | 199; **10,062** |
| its p99 on machines with three followers; with four | | 7,969; 13,234 |
| the median follower's machine was busy, usually; in the crowd of calls and after the landing | | 50 to 65%; 100% |

There were four causes. They were changed together, so only the shares below are known.

| Cause | Evidence | Change |
| --- | --- | --- |
| Every follower was an archive, which is a devnet's default | Side by side on one machine, an archive took 43 s of processor time and 972 MB for the scenario, and a plain follower 22 s and 479 MB | The scenario turns that off |
| [One slow follower made its whole branch stale](bugs/slow-follower-makes-its-branch-stale.md) | Followers left their upstream 1,115 times for being kept waiting, half of them while under 0.75 s behind | Fixed in the node |
| The machines' network is a tunnel that runs on their own cores | It took a fifth of one machine's core in a calm stretch, where running blocks took a ninth | The large run has packets of 9,000 bytes, so its links are not quite ordinary ones |
| Some cores had four followers | The table above | None has over three |

Two more things showed. Loading the members, which took the producers 27 s, put followers up to a minute behind, and most of the tree fell apart. It came together again unaided. And nothing on a real node told how deep it was, so there is now a metric, `tree_depth`.

## The run

The tree carried the day with no wrong answer. The senders' p99 missed its aim by about 0.1 s, and the lag's by 0.07 to 0.26 s, depending on how it is measured.

Only **500 machines** could be had, so the followers got larger ones than planned. The run was made once, at `c9c96ac9`.

| Machines | Cores each | Each ran |
| --- | --- | --- |
| 60 | 2 | a producer, with the line and the disk of ordinary links |
| 434 | 3 | six or seven followers, with no limit on the line or the disk |
| 6 | 4 | a sixth of the load, through 70 followers of its own site. It listened to 490 followers and all the producers |

The three sites had the delays, the jitter and the loss of ordinary links, and CUBIC, but packets of 9,000 bytes. Followers on one machine reach each other without any of that, which flatters the tree. Sharing the cores does the opposite.
Each part of the load had its own 400,000 accounts. The first part's were the members, who therefore sent only a sixth of the ordinary traffic, besides the rush and the waiting calls.

| In 210 s, with 443,866 ordinary transactions | Aim | Seen, as a range over the six parts |
| --- | --- | --- |
| violations, in every balance and in every running node's root at every block | 0 | 0 |
| refusals as full | | 0 |
| a sender's wait: p50; p99, ms | p99 2,600 | 1,494 to 1,532; **2,661 to 2,711** |
| its p99 in the worst 10 s; the longest wait | | 3,140 to 3,460; 3,753 |
| lag, as the bench heard it: p50; p99, ms | p99 400 | 44 to 62; **527 to 657** |
| lag, from the nodes' own logs | | 14; **466** |
| after 588 followers were lost, the rest were current: p99; the last, ms. One slot is the least | 6,000 | 2,124 to 2,198; **9,955** |
| the longest gap between blocks, ms | | 2,163 |
| the payout to 400,000 | | 70 blocks, 140 s |
| 50,000 waiting calls were parked in; all ran within | | 12 s; 3 s |
| the median producer: cores; MB; kB sent a second | | 0.20; 607; 698 |
| the median follower: cores; MB | | 0.10; 542 |
| the deepest level: before the loss; just after; half a minute later | | 10; 11; 9 |

The logs say when a node has a block final, by clocks that agree within tens of milliseconds. The bench hears of it only once the node has also indexed and announced it, which is what a user sees.

**The misses come from 13 heavy blocks of about 105.** By the logs, no other block had a lag over 400 ms at p99, and most had 100 to 200. Calm windows had a sender's p99 of 2.4 to 2.6 s.

| Blocks | Lag at p99, ms |
| --- | --- |
| two in which the 499 computations start | 554; 1,207 |
| five that park the waiting calls | 481 to 953 |
| four after the landing, with the rush and the folding | 413 to 555 |
| the one that releases the waiting calls, and the next | 2,473; 703 |

All the followers of a machine run such a block at the same moment, seven on three cores, while each producer has two cores to itself. The median follower's machine was only 35% busy over the run.
So the sharing is the likely cause, but no follower had a machine of its own to show that.

**The loss was hardly visible to senders.** The followers of 86 machines were stopped at one instant, with their links left open, just as a block went down the tree. No window around it had a p99 over 2,679 ms.
But in three of the six parts the last survivor took over 6 s to be current. Four of the 2,352 had the next block over 1.5 s late. Three of those had moved at once to one and the same spare, and left it 1.6 s later because it had no way to a producer either.
Their logs do not say why the next move took about 7 s. A first packet to a new peer can take seconds on those machines.

**The killed leader cost nothing that could be seen.** It was killed 5 ms before its slot, which closed its links, and the others pass such a leader over at once. That slot's block was final after 313 ms. The producer was ready 7 s after its restart. A leader that falls silent was not tried here.

**No follower left its upstream for being kept waiting**, where the rehearsal's 295 did so 1,583 times. The machines had more room too, so that is not the fix's gain alone.

All followers were in the tree within about 20 s of starting together, and its shape was close to the simulator's. Loading the members, before the load, still put the slowest 38 s behind, and followers stopped being ready 133 times. All were current again 36 s after the loading ended.

Not tried at this size: heaps of 2 MB, packets of 1,500 bytes, and the default `block_units`, with which the day takes half an hour.

## What fails first beyond this size

### At 10,000 nodes: the tree's depth

A tree may have 15 levels of followers, and in the simulator 9,940 followers use all of them a minute after they start. Six levels would hold them all. But each follower prefers a near upstream to a shallow one, and knows only five spares, so some branches grow long.
There were 186 followers below the tenth level, and 4 on the last. All were fed, and the lag was still small.

The rest is only reasoned. A follower on the last level can feed nobody. When a loss moves a branch further down, its lowest followers must search again, so they would be the first to have gaps. The simulator's one loss did not show that.
Depth also costs real senders more than simulated ones, since every node on the way up checks their signatures again. The remedy would be to make a level cost more the deeper it is.

No node's bytes or links grow with the tree. A start of all nodes at once brings each of 60 producers 166 followers, where it has room for 256, so that limit comes at about 15,000. Those who are refused try again.
At least a third of the followers must have an address that others can dial, at any size, since each feeds only three.

### At 200 producers: messages

| In the simulator, 2,000 transfers a second through all producers | 60 | 200 |
| --- | --- | --- |
| a sender's wait: p50; p99, ms | 1,240; 2,220 | 1,340; 2,310 |
| the busiest producer sends, in copies of the load | 1.4 | 3.5 |

So the protocol and a line of 100 Mbit/s hold. The simulator charges nothing for a message, though, and the rest is only reasoned.

Each producer exchanges votes, batches, pieces and heartbeats with every other, so it handles 3.4 times as many messages. Real idle producers took 0.03 cores each among 60 and 0.055 [among 100](overload.md#on-real-nodes), which suggests 0.11 among 200.
That is harmless. But the producer through which the load enters is [already short of processor](wait-on-machines.md) at the day's peak among 60, and it would send each batch as 199 pieces instead of 59. On two cores it should fail first, by refusing clients at the peak.

A certificate grows from 2.7 to 8.8 kB, and every follower checks 134 signatures instead of 41. A third of the producers, lying in consecutive turns, could stretch a gap between blocks to about 50 s instead of 14. A genesis may have at most 256 producers.
