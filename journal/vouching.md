# Voting on a majority's root

## The problem

A producer cast its confirm and finalize votes only after it had executed the block. So finality waited for the slowest of a final quorum.
[On 60 machines](where-the-time-goes.md#the-large-day) nothing was final for 79 s when 19 were cut off, because 9 of the other 41 were behind. The laggards' own senders waited minutes.

## The decision

A producer that has synced a block may *vouch* for it: it casts the later votes on the root that a majority has prepared. [The manual](../docs/internals/consensus.md#vouching) has the rule and its limits.
The price is that a false root can become final by 31 Byzantine producers of 60, and not 41. So many could already forge a transaction, and 22 can fork the chain.

| Option | Verdict |
| --- | --- |
| Vote on the order alone | Not built. It changes certificates and proofs, and senders still wait for their own node. |
| Vouch without a bound, with the capacity of a majority | The prototype. Its laggard falls behind for ever, and then cannot stand in when one of the majority pauses. The model check also found that it vouches in a handover. |
| **Vouch for 8 blocks, and count a laggard's capacity by its distance** | Chosen. |
| Skip leaders that have cast no prepare vote | Not built. Nearly half of the producers vouch for any one block, so most turns would be skipped. A producer says itself that it is behind, after half a slot. |
| Refuse a laggard's clients | Not built. A client with one node would get nothing. Both clients already ask for their node's health while a request is open, so a laggard only fails that. |
| Give a laggard's execution its cores first | Not built. Its votes now wait for its signature checks and not for its execution, so this could delay finality. |

## The figures

These are `scenarios/quick`: seven producers, two of them down, and 8,000 transactions a second. The slow one gets a quarter of its time. Every answer was checked, and none was wrong.
**Each figure is one run of a test build, on a machine with a load of 25 to 60.** The runs were not made in turn, and no release build was compared with 0.5.0.

| p99, ms | `voters` | `slow-voter` | `slow-entrance`: its own senders; all |
| --- | --- | --- | --- |
| before | | 2,923 | 13,837; 13,666 |
| vouching, with a laggard's capacity doubled while it is near | | **15,371** | 2,773; 2,933 |
| the same with four times, and with claims that recover | 2,265 | **2,304** | **3,621 and 6,930 and 2,564**; 3,106 and 3,596 and 2,370 |

A slow voter now costs 1.02 times, where 1.1 was required. **Its own senders miss their 1.5 times.** They do leave it within seconds. But other nodes then refuse senders as full, while capacity is far above the load.
The likely cause is flow control, which waits for the acknowledgements of a final quorum, and so for the slow node's signature checks. That was not traced.

In the simulator, a needed voter that takes 1.4 s over each block raised the longest wait from 2,100 to 3,580 ms. With vouching alone it stays within 1.1 times.

**A wrong guess** was that twice the laggard's capacity would do, since that is 90% of a slot. But a claim could rise only after a block that took under 45%, which a laggard never has. So each hiccup lowered it for good, and senders were refused.
A second was that only consensus reads votes. Leaders also took any vote as a sign that the busiest entry node had kept up, and a test of floods left that node four blocks behind.

## The checks

In the model check the adversary chooses at each step how far a laggard has run, and whether it has logged the rest. Byzantine producers also sign false roots.
It found no fork and no false root with three or four producers, over two rounds, or with a crash, an old disk, a wipe or a handover. It shows that a Byzantine majority does make a false root final, and only with a laggard.
`plant.sh` has four weakenings, and each is caught: vouching for what is not logged, in a handover, against one's own root, and on one prepare vote too few.

Two searches were stopped unfinished after 20 minutes: three laggards over three rounds, and four producers with a Byzantine one in short slots. The model leaves the bound of 8 blocks and the rules' version to the simulator.
There a laggard has its turn to lead, is a witness, makes a backup, loses power, signs a card and meets a false root.

A laggard cannot know that a block which it has yet to run decides a change. So it may vouch for that block, though not for the first of the new epoch.

## From 8 blocks to 256

On [the next large day](large-day-on-rules-6.md#what-gave-way-in-order) three needed producers were 13 to 19 blocks behind when 19 were cut off, and nothing was final for 65 s.
While they were not needed, their capacity had not counted, so nothing had kept them within 8.

Safety never rested on the 8: the model check lets a laggard be any distance behind. It came from memory, since a producer logged only the 3 to 16 blocks that it held for execution.
Now it logs the later ones too, three at a time, drops their batches, and reads each back when its turn comes. The new bound only keeps the headers few. It also logs no further than `sync_gap_blocks`, so that a state sync covers all that it has vouched for. [That was not enough](bugs/jump-drops-vouched-blocks.md).
The voting rules and their bounds on Byzantine producers are unchanged. A laggard finds a false root later, by as much as it is behind.

| Option | Verdict |
| --- | --- |
| Let every producer's capacity count, needed or not | Not built. One slow or Byzantine producer would set the rate. |
| A wider window in memory | Not built. The 256 blocks of a surge are about 1 GB, at the node that has least to spare. |
| **Log ahead of the window** | In the simulator, with three of 60 at 19 blocks behind and 19 cut off, no payment of 12 was final in 12 s. Now each is final in its own slot. |

The six conditions of the design still hold. The simulator's stories of a laggard that leads, is a witness, makes a backup, signs a card or loses power now run with it 24 blocks behind, and not 4.

## Capacity on crowded cores

In the same trial capacity fell from 24 million units to about 2, where the surge needed 3. Most of that fall was true, since 24 million was a guess from light blocks on idle cores. But two things were counted that should not be.

- A block's time began when its job was queued. So it included the steps and extensions before it, which a lighter block does not shorten. It now begins when the queue is free.
- A block may take 45% of a slot, so that signatures and requests have the rest. Waiting for a core is that same rest, and was allowed for twice. The time without those waits must now fit 45%, and the time with them 70%.

Leaving the waits out altogether was not built: a thread that gets a third of a core really carries a third as much, and its node would fall behind for ever.
In the simulator, with blocks that wait twice as long for a core as they run, capacity is 378,000 units where it was 248,000. It is back at 715,000 within three slots of the crowd's end, as it was before.
The same ratio would have given the trial 3 million. Only Linux reports the waits, and only those of the thread that leads the execution are counted.
