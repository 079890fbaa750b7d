# Overload that outlives its cause

**The problem.** A network that had been overloaded did not always recover. Sixty idle producers lost every slot after 15 s on a third of their processor, and sixty machines [fell to half their rate](bugs/overload-collapses.md) near their capacity. The rules of admission were in three crates, some of them behind HTTP. The simulator ran none of those, and its work was free, so no seed could show such a failure.

## One controller

`pool/overload` has no clock and does no I/O. Its door judges whole requests on whichever thread they arrive, and its budgets turn measurements into room for each class. HTTP and the simulator call the same door.

| Option | Outcome |
| --- | --- |
| A door that is late only once its probe is late | In the simulator, requests of 500 held 2,591 of 3,333 a second. A few requests fill seconds of checks before a probe returns. The door now also predicts the wait from the number of unchecked signatures |
| Any refusal as `busy` shuts the door | That was the old rule. One sender with a contested nonce could so keep everybody out, which was found by reading. Only a lack of room shuts it now |
| Connections and read lanes in the controller too | Not done. They are semaphores in `http`, with nothing to measure |

## Repeated votes (F554)

A producer that waits repeats its status and votes to all, and each repeat had its signatures checked. Once the repeats alone took more than the processor, no round could end, so the repeats never ended either.

| Change | Gain |
| --- | --- |
| A signature that has been checked is remembered | Enough by itself on real nodes: 20 of 20 slots after the shortage, against 0 of 20 |
| The gap doubles after 32 like repeats | Not measured alone. It bounds the traffic of a long halt |
| The gap is a round trip, while that takes over two gaps | For the simulator's sixty producers, where a message costs nearly as much as its signature |

**Wrong guess.** Doubling from the first repeat made 10 blocks in 30 slots when a third of all messages were lost, and failed the test of twins. Repeats are what mends a loss, and only a long round trip tells a queue from a loss. No voting rule changed.

## Copies of a batch (F559)

The simulator found this once every seed ended with an overload. A node whose checks are behind lacks a proposal's batches, and asks its peers. Each answer joined the same queue and was checked again, so the node fell further behind, and asked again. About 22 of 235 seeds took 40 to 145 s to recover. A batch is now checked once, and a copy waits for that check. Seeds 0 to 599 then passed. A follower's repeats of a transaction back off for the same reason.

The demand adds about a fifth to a seed's time. Its first bound was 28 slots, the time to check the load twice. Two of about 1,300 seeds then took 30 and 32, and the bound was widened to 52. Runs of over 16 producers skipped the demand, since one of sixty had not ended after six minutes. That was wrong, since it hid the two causes below. Both are mended, the bound is 28 again, and no run skips it.

## Seals are charged as transactions (F660)

The run of sixty is not merely slow to simulate. With the skip lifted, seed 0 fails `Progress` 490 virtual seconds after the load, which takes about four minutes. The final height went from 17 to 213 meanwhile, but stood still for 20 s or more at a time. The longest queue of checks grew from 144 signatures to over 4,300, and six nodes were left behind.

Counting the queued signatures by message showed that 96% belonged to neither transactions nor batches. They are the answers to the archive's polls. Each producer asks every other for its signature on each segment, and a seed's segments have 2, 4 or 8 blocks. Sixty producers with segments of 2 therefore need about 30 checks a slot when idle, and the slow processor manages 10. So that overload never ends. The price of a vote is scaled to the number of producers, but the price of these answers is not.

**The fault is mainly the simulator's.** A real segment has 64 blocks, which makes under one such check a slot. A real node also checks an answer on its link's own task, and not in the queue of batches. Two experiments each removed one difference. The figures are the seconds to recover, one run each, where the first bound allows 58.

| Run | As it is | Answers priced as votes during the overload, outside the queue | Segments of 64 blocks |
| --- | --- | --- | --- |
| seed 0, 20 producers | 64.5 | 23 | 22.5 |
| seed 0, 30 producers | 104.5 | 24.5 | 26 |
| seed 0, 60 producers, 19 of them liars | never | 26 | 26.5 |
| seed 1750074, 14 producers, on the draft that missed the bound | 60 | 20 | not run |
| seed 1263, 16 producers, where the bound is excused | 76.5 | 22.5 | not run |

**Fix.** The simulator prices the archive's signatures as it does those of certificates. Sixty producers then take about half a minute to simulate. Seeds 0 to 299 passed with that pricing.

The node has a small part in it, found by reading. A poll whose answers are over 2 s late is repeated, and every answer is checked, even a late or repeated one. Remembering them, as votes are remembered, would end that. Its gain was not measured.

## Followers leave a busy upstream (F661)

Seed 2095 shows a fault of the system, so **the first bound was right, and widening it hid the fault**. Two producers were behind with their checks, and confirmed nothing for about 28 s. A follower's word of the chain is only as fresh as its upstream's knowledge. After three slots without fresh word it takes its upstream for faulty, and leaves it, though no other is better. It then forwards its whole pool again, and the new upstream checks all that it does not hold. That keeps the producers behind.

| Seed 2095, on the draft that missed the bound | Upstreams left | Forwarded signatures checked | Seconds to recover |
| --- | --- | --- | --- |
| as it is | 7 | 554 | 64.5 |
| the clock for word switched off during the overload | 0 | 171 | 18.5 |

Later changes moved both seeds' schedules, and they now take 19.5 and 41.5 s. The fault remained. Of about 2,450 seeds from 0 on, two that are held to the bound miss the first one. Seed 607 is cured by the pricing above. **Seed 461** is not: it takes 33.5 s where 30 were allowed, with 15 upstreams left and 722 forwarded signatures checked. With that pricing, one of seeds 0 to 299 also missed the first bound, by 1.5 s, and was not examined.

**Fix.** The clock cannot simply go, since it is what frees a follower from an upstream that withholds word. So each move that brings no word doubles the patience with the next upstream, up to eight times, and word resets it.

| Seed | Seconds to recover, before | After | Upstreams left, after |
| --- | --- | --- | --- |
| 220 | 31.5 | 27 | 10 |
| 461 | 33.5 | 23 | 6 |

None of seeds 0 to 4,999 then missed the bound, nor did 1,000 from three later ranges and four with 60 producers. The two slowest that are held to it took 25 and 23.5 slots, so the margin is small. The cost, only reasoned: a follower that meets several withholding upstreams in a row stays up to 24 slots with each, where it stayed 3.

Two more steps were considered, and not built since this one sufficed: leaving only when a spare shows that the chain has moved on, and forwarding only the oldest transactions after a move.

## Moves among two producers

About one in 1,000 of the seeds with changes still misses the bound. Of 19 that were examined, 16 had ended with two producers. While those are overloaded they give no word, so every follower moves up to three times,
and each move sends its pool again. In seed 3,017,353 each producer checked about 190 signatures for 120 payments. With the moves for lack of word switched off, all 19 recovered in 9 to 17 slots, where 28 are allowed.

**Tried, and dropped:** after a move with no word, sending only cancels at once, and the rest on word or after four blocks. That cured 18 of the 19. But one moment of word releases every pool at once,
so seed 3,010,891 still took 33 slots, and seed 1,000,227 began to fail.

**Two causes (F851).** Single seeds were a poor guide, since any change moves their schedules: the five known ones all passed on a later commit, and others failed. So the overload alone was run
on 300 seeds with one producer and 300 with two, half of them after the block time had been halved. That took a minute, and showed a second cause that needs no move at all.

- **Moves.** A lack of word now counts against the upstream only once 3 blocks have come without it, or after 24 slots. That replaced the doubling of F661, whose first two moves came too soon.
- **Repeats.** A follower repeated each transaction every 3 blocks, even while the first copy was still in its upstream's queue of checks. A lone producer makes blocks throughout an overload, so the repeats
  kept its queue full. A follower now repeats nothing while a receipt is over a slot late. Receipts follow the checks, and the link loses nothing.

The figures are slots to recover, where 28 are allowed.

| | One producer: median, 99th percentile, worst | Two producers |
| --- | --- | --- |
| before | 6, 25, 25.5 | 3.5, 21.5, **37** |
| only the rule for moves | 6, 25, 25.5 | 3.5, 13.5, 14.2 |
| only the rule for repeats | 3, 8.5, 8.5 | 3.5, 21, 25.5 |
| both | 3, 8.5, 8.5 | 3.5, 12.8, 14.2 |

The cost, only reasoned: a follower with no spare stays 24 slots with an upstream that withholds both blocks and word, where it stayed 3. It says meanwhile that it is not current. One with a spare
sees that the spare is ahead, and leaves as soon as before.

## Repeats in step

After those two fixes, one of 37,000 seeds with changes missed the bound. Seed 3,032,022 took 5,050 ms where 4,800 are allowed, with slots of 100 ms. No follower moved, and every slot had a block.
Two followers of one producer each repeated every 10 blocks, the second just after the first. The producer took at most seven of each round of repeats, and the second follower's three were batched only once the first had none left.
Seed 3,051,065 later missed the bound as narrowly.

**Cause (F930).** Being in step was a wrong guess, or at most a detail. Both seeds have a pool of 12 transfers. A full pool dropped what was forwarded, and the follower still got its receipt.
The producer had room again one block later, but nothing came to fill it until the next repeat, ten blocks later. So a backlog drained at a tenth of the chain's rate, and slower once the repeats backed off.

| Option | Outcome |
| --- | --- |
| A random gap between repeats | Not built. It would share the tenth more fairly, and not raise it |
| A receipt that says what was dropped | Not built. It needs a new message, and each copy would be sent and checked again |
| Withholding receipts while the pool is full | Not built. It would cover a backlog of any size, but slow flights halve a follower's window, and that cost was not measured |
| **What finds the pool full waits in a lobby of 4 MiB** | Kept. It may fill only three quarters of the pool, or followers would shut the node's own clients out |

A backlog beyond the lobby, which is about 24,000 transfers, still depends on repeats. The lobby was not measured on real nodes.

## A move sends too much again (F931)

Seed 3,061,024 ended its faults with one producer, and with followers that had written off many transactions. Those go out at one unpaid share a block, since an upstream drops any more (F662, below).
But a follower that moved still sent them all at once. The producer checked them all and took one share. Its queue of checks grew longer than the 12 blocks after which a follower moves, so they moved again.
A move now leaves out what is written off.

The sweep was then made to print how much of its bound each recovery took, and the slowest seeds that passed were traced. In most, two producers were behind with their checks and confirmed nothing for 24 slots.
Every follower then moved to the other producer and sent its pool again, though all of it was already in batches. So while the chain stands still, a move now leaves out the ordinary transactions that the follower has seen in a batch.
That is not done while blocks come, since the batches of an upstream that was cut off may have reached nobody, and their senders would wait for a repeat.

## A batch from before the overload

In seed 3,038,097, a stranger's batch of 400 calls was left over from the faults, and was proposed just as the simulator slowed every processor. Twelve nodes had checked it by 108.1 s. The last began a moment later, and took until 188.2 s.
That is 40 slots for one check, which takes a real node about 5 ms, and the whole recovery may take 28. So **the simulator was wrong**.

A batch that was sent before the overload is now not charged at the slowed price. The bound and the load are as they were, and any other copy of an old transaction is charged in full.
Waiting for all leftovers to drain before the overload would have been simpler, but would have hidden F931.

## What each of those gained

The figures are seconds to recover. Each column adds to the one before it. Every one of the three fixes of the node has a test in `crates/sim/tests/cluster/admission/forwarding.rs`.

| Seed | Allowed | Before | A move leaves out what is written off | The lobby | A move leaves out what is batched, and the simulator's price |
| --- | ---: | ---: | ---: | ---: | ---: |
| 3,032,022 | 4.8 | 5.05 | 5.05 | 0.55 | 0.55 |
| 3,051,065 | 4.8 | 5.1 | 1.1 | 0.6 | 0.6 |
| 3,061,024 | 58 | 70.5 | 43.5 | 43.5 | 43.5 |
| 3,038,097 | 58 | 101 | 101 | 101 | 20 |
| 3,061,436, a new failure that was not fully traced | 58 | not run | not run | 91.5 | 23.5 |
| 3,003,399 | 58 | 43 | 43 | 43 | 20 |
| 3,049,122 | 58 | not run | not run | 42 | 20 |
| the first 4,000, in % of the bound: median; 99.9th percentile; worst | 100 | 27; 66; 74 | 27; 66; 75 | 27; 65; 74 | 27; 64; 68 |

So the fixes cure those seeds, and hardly move the rest. **They gave no real margin.** Of the 38,000 seeds from 3,026,000, two still miss the bound, and others come near it:

- Seeds 3,028,149 and 3,040,983 **fail**, with 60 s of 58 and 36 s of 30. On a build from before the fixes they took 20 s and 17 s. Both have the pool of 12 transfers, which in the end passes only one to three transactions a block.
  The lobby may be the cause, if heavy leftovers of the faults now wait there ahead of new payments. Repeats of what waits there are also checked again. Neither guess has been tested.
- Seed 3,027,558 takes 95% of the bound, and took 24% on that older build. Followers in a long line move to better upstreams one after another, and each sends the same transactions again.
- Seed 3,052,489 takes 89% of it. A removal becomes final in the middle of the overload, and the leaver and its follower both send their pools again.
- Seed 3,061,024 takes 75%. Five followers compete for one unpaid share, and the losers' repeats are checked at every block.

## Each signature once, and payments first (F933 to F935)

For the five seeds above, every signature that a node checked in the recovery was listed with the way that it came. Both guesses were right, and the second was only part of a wider fault.

- **Copies that will not pay stood ahead of payments (F933).** In seed 3,040,983, followers still held about 90 leftovers of the faults. The lobby kept them in their order of arrival, and the small pool passed a few in each block.
  What will not pay now waits in a second line, and comes in only while the pool is under half full.
- **A transaction was checked each time that it came (F934).** Only a copy of what the pool held was free. So a producer checked a payment in another's batch, again when its follower moved, and again in the second batch that the move caused.
  Of the 1,020 checks of forwarded transactions and batches by the producers of seeds 3,040,983 and 3,027,558, over half were such copies. The earlier fixes each removed one source of copies, and this one makes copies cheap, whatever their source.
  A node remembers its latest 28,672 to 57,344 checked signatures, in up to 10 MB.
- **A real node did not note the batches that it had checked (F935).** It handed its list of claims to the checking threads, and then took the empty list to mean that it had checked nothing. A copy that waited for that check was checked again,
  unless the replica had stored the batch meanwhile. The simulator has no such step. It was found by reading, and its cost was not measured. Its test came later, in `crates/node/src/runtime/driver.rs`, and fails without the fix.

The figures are the percentage of the bound that the recovery took.

| Seed | Before | Only the second line | Only the memory | Both |
| --- | ---: | ---: | ---: | ---: |
| 3,028,149 | **103** | 44 | 58 | 41 |
| 3,040,983 | **120** | 58 | 90 | 36 |
| 3,027,558 | 95 | 95 | 34 | 34 |
| 3,052,489 | 89 | 89 | 53 | 53 |
| 3,061,024 | 75 | 75 | 71 | 71 |

The usual seed gains nothing, since it has few copies. [The sweep](sweeps.md#the-sweep-with-changes) has the whole distribution. Each of the first two fixes has a test in `forwarding.rs` that fails without it.

**What is left.** A copy that comes while the first still awaits its check is checked too, which is what seed 3,061,024 spends its time on. Batches that come in pieces are not remembered, and at 100,000 transactions a second the memory
spans only half a second. Its cost at such rates is three lookups in a table for each signature. While a pool stays over half full, a forwarded transaction that will not pay does not reach a block, so its sender learns its fate late.

**Tried, and dropped:** letting those in only below a quarter of the pool. The five seeds took 37, 40, 34, 53 and 56%, which is no clear gain, and a merely busy node would have shut them out.

**A second reading of [the old price for earlier batches](#a-batch-from-before-the-overload).** It is a little looser than what it replaced. Such a batch is free whatever its size, and so is an equal one that its author seals again.
With it switched off, seeds 3,000,000 to 3,000,149 sent exactly the same messages, and seed 3,038,097 still failed with 100 s. The planted bug `rechecked-batches` is still caught, by seed 8.

## A pool that drains too slowly (F662)

The same sweep found that **seed 1881 failed** `Progress`, before its overload begins. After the faults, a producer's pool of 395 transactions drained at two a block. A follower's pool of 234 drained at under one a block, and held 51 when the 490 s were up. Blocks were final throughout, and that follower left its upstream about every 48 s.

**Cause.** The transactions were written off: a state sync had passed over their blocks. An upstream takes only a block's unpaid share of those, and drops the rest. The follower sent them all at once and relied on its repeats, which F559's fix had just made back off to one in 24 blocks. So it got one block's share in every 24.

**Fix.** A follower now queues them as a producer does, and sends one share with each block. That removed the special case. The seed passes, but its schedule changed too, so the proof is `a_follower_that_had_backed_off_still_fills_each_block_s_unpaid_share`, which fails without the fix.

## A door that is blind to size (F670)

On a busy machine, a flood of old repeats in lists of 1,000 raised a bystander's p99 by 11%. **That figure misled**: the flood itself was short of processor time. On a quiet machine it offered 320,000 to 700,000 a second, and the p99 was **30 to 39 s** in all of six runs. The door refused the same share of all requests, whatever they cost. The bystander then waited as told, and the flood did not.

| Option | Outcome |
| --- | --- |
| A share for each address | Not built. Behind a proxy all clients have one |
| Always let small requests in | Not built. A crowd of lone payments is the usual overload |
| Count the work let in for three sizes, and spare a size that has had under a quarter | Kept |

Together with answering repeats before their signatures are checked, that gave 2,173 ms against 1,997 in one run. The door refused nothing in it, so that run shows the other change's gain, and only a unit test shows this one's. A flood of requests of the bystander's own size still shares the door with them.

## Refusals that take the processor

With lone requests at three times the peak, four producers refused about eight requests for each that they took. A small request now waits at a thronged door for up to 1.5 s, and is judged again. These are three alternating runs of each on a quiet machine, with the four on two cores and 60,000 a second offered for 20 s. The peak of 20,000 was taken from a run elsewhere.

| | Before | After |
| --- | --- | --- |
| final a second in the surge | 14,300; 16,700; 15,900 | 20,800; 18,100; 14,700 |
| the worst 10 s, p99 in seconds | 115; 118; 126 | 93; 103; 100 |
| refusals, in millions | 15.8; 16.8; 16.0 | 13.0; 13.2; 13.8 |
| the slowest of status, health and metrics, in ms | 1,651; 602; 699 | 551; 659; 704 |

**Wrong guess.** It was expected to cut the refusals to a quarter, and cut them by a sixth. The backlog still drains at about 14,000 a second. A door that is shut for lack of room holds no request, and may account for the rest, but that was not counted. On one core the drain was at 3,000 to 9,000 of 10,000 either way.

## A door that refused while the processor was idle (F880)

One producer of 2 cores was offered 150,000 transfers a second with no retries (`scenarios/compare`, part `peak`). On a quiet machine it made 62,000 to 83,000 a second final, on 26 to 36 of its 40 processor seconds.
Release 0.3.0 made 89,000 to 94,000 on 38.6, and a transfer cost both the same. So this was no reserve, but a wrong estimate.

**Cause.** The door divided the last probe's time by the signatures ahead of it, and predicted waits from that. But a probe also waits for checks that are under way, and for a core. One took 80 ms behind 800 signatures, and
another 116 ms behind 12,000. The first makes checks seem ten times as slow. The door then keeps the queue short, so the next probe is as wrong.

| Option | Final a second, in thousands, on the quiet machine | Outcome |
| --- | --- | --- |
| as it was, measured again | 76; 86; 93 | |
| no prediction | 95; 102; 102 | It would bring back the loss with large requests on slow machines, above |
| count at least 4,096 signatures ahead of every probe | 100; 103; 101 | A machine that checks 3,000 a second would seem several times as fast as it is. Only reasoned |
| **believe the quickest pace that a probe has shown, for 4 s** | 86; 98; 82, [later and on another machine](against-the-releases.md#against-030), where 0.3.0 made 77; 81; 78 | Kept. Other delays only ever add to a probe's time, on any machine |

On a machine with a load of 120, three runs of each in turn refused 251,000, 404,000 and 421,000 of 3 million before, and 62,000, 214,000 and 274,000 after. The rates did not differ there (60,000 to 71,000, and 62,000 to 73,000), and waits were over 10 s
in both, so the machine was probably the limit. The simulator's tests of overload and seeds 0 to 1,999 passed unchanged.

The cost, only reasoned: the queue of checks may now really be 200 ms long before anything is refused. A node that suddenly becomes slower predicts too short a wait for up to 4 s, and refuses meanwhile only once a probe is late, as 0.3.0 did.

## Upkeep

Every node used to merge its index at the same heights. The first merge now comes at a height that the index's salt decides. The gain was not measured. Checkpoints and segments stay aligned, since nodes must share them to serve one state or seal one segment.

## On real nodes

One run each, on a machine with a load of about 100 on 32 cores. Each row is a test of `scenarios/overload`.

| Test | Aim | Seen |
| --- | --- | --- |
| `surge`: 7 producers on one core, three times the peak for 40 s, a leader killed, requests of 50 | 90% of the peak, and every balance right | 10,668 a second, and about 9,100 in the drain, where the peak was about 9,000 |
| the same for 20 s, after the last changes | the same | 9,295, and 6,210 in the drain's worst 10 s. Status, health and metrics took **up to 453 ms**, with a p99 of 196 |
| the same, lone requests for 30 s | 90% of the peak of 6,000 | 6,835 in the surge, and **about 4,900** in the drain; 4,761 before the controller |
| the waits afterwards | usual within 10 s | a p99 of 2.2 to 2.3 s in the next 10 s, as before |
| status, health and metrics meanwhile | 250 ms | **up to 718 ms, and 2,256 ms** with lone requests. Each node had a seventh of a core, and the bench had too few |
| `repeats`: 22,525 old transfers a second, of 860,847 senders | a bystander's p99 within 10% | 2,107 to **2,222 ms** against 2,003 |
| `starved`: 60 idle producers | a block in every slot | 20 of 20, and 12 of 12 |
| `stall`: 2 of 6 producers away for 20,000 blocks, at 500 transfers a second | level memory, and finality on their return | **110 MB grew to 385**, unevenly, and the cause was not sought. Final again after 312 s, at about 90 blocks a second. The run was cut off minutes later, **before the bench had checked the balances** |
| `stall`, again | the same | Every balance was right, and finality was back after 170 s. Memory was level at 90 to 109 MB for 10,000 blocks. Then the whole machine paused, the senders opened 2,000 to 6,000 connections to each node, and it rose to **317 MB**. A control with finality jumped from 124 to 261 MB at the same moment, so the stall is probably not the cause |
| `idle`: 70 producers on 4 cores | a block in every slot | 20 of 20, on 2.46 cores |
| `idle`: 100 producers on 8 cores | the same | 30 of 30, on 5.49 cores |

## Why status is slow in a surge

The thread that answers for status, health and metrics waits for a core. It has a low priority, and it also accepts every connection. Senders of lone requests open and close hundreds of connections at a time, and a question then waits until the thread has earned the time for all of those.

To see this, each node was asked five times a second through a surge of 20 s, and the kernel's account of that thread was read around each question. These are single runs of a release build, on one core of the busy machine.

| Producers on the core | Transactions in a request | Status on a new connection: p99; longest, ms | Metrics | During the longest status, the thread ran; waited, ms |
| --- | --- | --- | --- | --- |
| 7 | 50 | 48; 174 | 124; **270** | 1; 199 |
| 7 | 1 | 841; **1,331** | 1,397; **2,868** | 35; 1,401 |
| 7, with that thread at the priority of the one for requests | 1 | 174; **660** | 490; **861** | 20; 667 |
| 1, offered 62,000 a second | 1 | 20; 44 | 29; **270** | 6; 20 |

**Wrong guess.** A question on a new connection was expected to wait behind the others in the queue for accepting. But one on a connection that was kept open was as slow, at up to 1,521 ms.

The higher priority was not adopted. It still misses the aim on a seventh of a core, and a node with a whole core nearly meets the aim without it. It would also give any stranger a second thread that competes with the chain's on a machine of two cores.

## Memory after a pause

The rise to 317 MB in the long stall needs no stall of finality. Four producers with 50 ms blocks took 500 transfers a second, and all were stopped for 20 s, three times. The two runs differ only in how many connections the same backlog needs.

| Transactions in a request | Most open files | Before, MB | The peak after each pause | 40 s after each |
| --- | --- | --- | --- | --- |
| 1 | 5,632 | 97 | 251; 262; 299 | 171; 185; 186 |
| 100 | 281 | 117 | 179; 184; 197 | 175; 182; 192 |

So the connections add 70 to 100 MB, which a working node gives back, and `api.max_connections` bounds them. On an idle node, each open connection took 15 kB. Another 60 to 70 MB come with the first pause in both runs, and stay. What holds those was not examined.

## The surge at full length, and monitors ahead of the crowd

The full `surge` was once taken for hung. It is only silent for the ten minutes after it has found the peak, and now says so. On four quiet cores, release 0.4.0 ended it in 741 s with every balance right.
The peak was 6,220 a second, and 6,952 became final in the surge. The p99 after the drain was 2,290 ms, against 2,215 before. Only the monitors missed: metrics took up to 1,052 ms, and status 568.
The case now judges the rate of the drain too.

Three changes were made together, and none was measured alone.

- The monitoring thread parsed the first request of every new connection before it handed that over. It now only peeks at the path.
- It ranks with the threads for requests. That reverses the choice above, and its cost stands: a stranger who floods status gets a second thread at nearly the chain's priority. That cost was not measured.
- A scrape of the metrics ranks so too, and therefore scrapes begin at least 3 ms apart.

These are single runs of `surge --peak 6000 --seconds 20 --request-size 1`, with 7 producers on one quiet core. The rest of the machine, and so its disk, was very busy.

| | Status: p99; longest, ms | Health | Metrics | Final a second: surge; drain |
| --- | --- | --- | --- | --- |
| before | 877; 2,746 | 749; 1,424 | 2,892; no answer in 10 s | 1,684; 1,595 |
| after | 22; **360** | 24; 90 | 40; 132 | 7,602; **5,380** |

**The rates are no fair comparison.** The machine's load rose to over 130 during the run before, and earlier runs of that code made 6,835 and 4,900. Why it fell so far is not known.
The drain still misses 90% of the peak, by a hair on average, but its last 20 s ran at under 4,100. The one slow status was not traced. Unlike health, status reads the block log's index under a lock
that threads of low priority also take, which is a suspect.

## What an idle producer costs

In a profile of 70 idle producers, the vote lane took about 40% of the busy time, the replica's thread 32%, and the bulk lanes 13%. No function had more than 4%. Each burst of inputs ends with a pass over
all producers, so a replica that is woken for every few votes does work that grows with the square of their number. Among more than 64 producers, its bursts now begin at least 3 ms apart. Two counts of
the restart rule are also no longer made when their result is not needed. The two changes were not measured apart.

| 70 idle producers on four quiet cores, every slot filled | Cores used |
| --- | --- |
| before | 2.80; 3.06 |
| after | 2.65; 2.65 |

The cost, only reasoned, is up to 3 ms each time that a block's work passes through the replica. The gain should grow with the number of producers, but 200 were not measured.

## The other rows after those changes

| Test, one run each | Seen |
| --- | --- |
| `surge --peak 6220`, on quiet cores | Every balance was right. 11,123 a second were final in the surge and 9,698 in the drain, and the p99 afterwards was 2,205 ms against 2,162. Status, health and metrics took at most 38, 47 and 79 ms. **The peak given was too low**: a new search found 11,982, so this was only 1.6 times the capacity. The machine's other load probably lowered the first search |
| `repeats`, on shared cores | The bystander's p99 was **2,254 ms against 2,041**, which just misses 10%, beside 57,475 repeats a second |
| `starved`, on shared cores | 20 of 20 slots |
| `stall`, before the changes, on shared cores | Memory went from 95 MB to 235, was 157 after 20,000 blocks, and **280** once finality was back, which took 291 s. A time limit ended the run before the balances were checked |
| `surge --step 4000`, on quiet cores, with every balance right | `BUG: missed: ['the rate of the drain', 'the waits afterwards', 'status, health or metrics']; 11620 of 11982 a second, 9970 in the drain, and then a p99 of 0 ms against 2202`. The p99 and longest answers in ms were `{'/metrics': (72, 138), '/v1/status': (26, 576), '/v1/health': (37, 98)}` |

The build in these runs, and in the idle ones after the change, also had producers write costly checkpoints in turns. That is not in the code, since its own test did not show the turns. Its share in the figures is not known.

## What a flood of repeats cost a bystander

The case now prints the stages of the bystander's wait. Beside the flood, admission had a p99 of 94 ms and the look at a status 78 ms. Both queued in the lane for reads, behind the flood's 32 lists.
That lane also ran eight turns at once on two cores, so every other thread of low priority waited too.

A transaction is now screened in two steps. The state says whether its nonce is used, which is all that a first try needs. Only then is the index asked, in a lane of its own with half of the threads.
These are three alternating runs of `repeats` on a quiet machine.

| | The bystander's p99 beside the flood, ms. About 1,992 is usual | Repeats answered a second |
| --- | --- | --- |
| before | 2,129; 2,141; 2,140 | 117,000; 75,000; 104,000 |
| after | **2,002; 2,003; 1,998** | 65,000; 62,000; 55,000 |

The cost is in the last column. A sender who fails over during a flood also waits in that lane, for a request that holds a final transaction.

## Status from a copy

Status took two locks that health does not. One was the block log's, for `first_height`. The other guards the latest snapshot, and **was held while the old snapshot was freed**, with its two states.
Status could also be the last holder of a snapshot, and then freed it itself. It now reads a copy of three heights, which the index publishes with each snapshot. Which of the three caused the slow answers was not traced.
`first_height` may now lag the deletion of old blocks until the index next looks, which it does about four times a second.

## Refusals on a slow node

In the drain of a surge, the threads for requests took 18 to 22% of the core, and most of that was the kernel's and HTTP's work for each request. Seven nodes refused 2,300 requests of 50 a second, and took about 110.
The time to retry was a millisecond for each refusal of the last second, so at 330 for each node it never exceeded the senders' own pause. The door now also backs off for as long as it refuses over two requests for each that it takes.
The times are spread, since 4 s are two whole slots, and would bring a sender back to a door that is shut at that point of each.

## Memory that the allocator kept

The memory that stayed after a pause was free. The allocator always asks for huge pages, and so gave back only whole free ranges of 2 MiB, even in a node that the system grants none. Such a node now gives back ranges of 64 KiB.
In this run four producers of six took 500 transfers a second without finality, and were stopped for 9 s. Each had its own setting.

| Resident MB | After 10 s | After 60 s | While the senders resend | Once they have ended |
| --- | --- | --- | --- | --- |
| as it was | 96 | 105 | 230 | 224 |
| **ranges of 64 KiB**, two nodes | 93; 90 | 95; 92 | 185; 190 | 144; 157 |
| no delay before memory is given back | 64 | 69 | 131 | 116 |

The last was not adopted, since it costs page faults in every block. That cost was not measured. The rise itself remains: after a pause, senders move to another node and resend all that is not final, over 2,048 connections.

## Checkpoints in turns

Producers plan a checkpoint at the same height, since state sync needs the same state on many. One of over 1 MiB is now written in one of four turns, of which the last is a quarter of a period late.
The simulator's test shows the turns, and crashes before and after one. An earlier draft failed that test for a reason that was not found. **The gain was not measured.** A restart may replay a quarter more.
A checkpoint that memory calls for does not wait, so those can still fall together.

## Nonces out of order, with the same roots

No fix was found, and by reasoning there is none. Such a nonce's word is a row of a second tree, and the root that is voted on covers that row in every block. So whatever holds the state must change and hash one more row and its path.
Only the reads can be saved, and [they are already made together](pool-in-slabs.md#nonces-out-of-order). Hashing that tree on another thread would hide the time where a core is free, which is not so in an overload.
They therefore still cost half as much again, until new rules keep two words in the account's row.

## Two hundred producers

`idle --producers 200 --cores 32` **made no block in three minutes**, in one run. Other work still ran on the machine, and the nodes got 10 cores in the last minute. The mesh never settled: the logs had 33,664 reports of dials that timed out.
The threads that dial had used 1,771 s of processor time and those that accept 466, against 433 for the replica and the lanes together. Both ends of 19,900 links dial three connections, and a dial that takes over 10 s is wasted and made again.

In a profile of 70 producers, the largest item of a handshake was P-384, which the TLS library prefers. Links now prefer X25519, and still link to nodes that prefer P-384. **The gain was not measured, and the 200 were not run again.**
It may not suffice: 70 producers on four very busy cores still took 92 s to their fifth block. The next step would be a bound on the dials that are under way, which must not let dead peers take all the places.

Apart from handshakes, each of 70 idle producers took about 78 ms a slot: 34 in the vote lane, 23 in the replica and 14 in the bulk lanes. No function had over 4%. If that grows with their number, 200 need about 22 cores.

## The table on the last code

One run each, on a machine with a load of 120 to 950 on 32 cores. The surge and the starved producers had cores to themselves.

| Test | Seen |
| --- | --- |
| `surge --peak 6499`, which a search had found 12 minutes before | 6,930 a second in the surge and 5,988 in the drain, with every balance right. The worst p99 afterwards was 2,293 ms against 2,235. Status, health and metrics had a p99 of 115, 56 and 112 ms, but took **up to 672, 583 and 391 ms** |
| `stall` | 92 MB after 2,000 blocks, 97 after 10,000, 109 after 20,000, and 130 once finality was back, which took 699 s. Every balance was right |
| `stall`, before the allocator's change | 102, 148 and **279 MB**. Finality was back after 227 s, and every balance was right |
| `stall`, with the allocator's change as a setting | 102, 143 and 121 MB, and 214 after a pause. **Finality had not returned after 11 minutes**, when the run was ended. The two that had been away ran 15 to 20 blocks a second, and the chain 15 |
| `starved` | 20 of 20 slots |
| `idle`, 70 producers on 4 shared cores | 30 of 30 slots |

Health is now as slow at its worst as status, so what remains is not a lock of status's own. It was not traced. The door's back-off was not measured alone in a full surge. With 10,000 a second offered
for 30 s on a quiet machine that carries about 5,000, three runs with it and three without did not differ. The drain's margin is small: its slowest two minutes ran at 82% of the peak.

The original script for the ignored proxy names a node on loopback, which takes no proxy. It passes only because the error says so. The case in `tests/regression` shows a payment through a proxy.

## Handshakes that time out together

**Wrong guess.** Putting X25519 first changed nothing: a profile still showed P-384, and a test confirmed that it was chosen. Links now offer only X25519.

A handshake is now *slow* if the peer greeted and it still took 3 s. Endpoints whose last one was slow are dialled eight at a time, the longest waiting first. A seed that has dialled in is not dialled back.
A bound on all dials was not built, since distant or dead peers would hold its places and slow every restart. The price is that the first wave of dials can still be wasted.

These are single runs of `idle` on a quiet machine of 32 cores. During the first, its virtual cores waited 209 s in all for their host, and under 2 s during the others.

| | The fifth final block, s | Slots with a block | Cores used | Connections opened |
| --- | --- | --- | --- | --- |
| 200 on 32 cores, before | 38 | 29 of 30 | 24.7 | 399,578 |
| after | 13 | all | 24.4 | 235,070 |
| 100 on 8 cores, before | 20 | all | 5.8 | 65,614 |
| after | 10 | all | 5.5 | 48,101 |

To tell the changes apart, 50 producers started on one shared core, once each, and ran for 30 s.

| | Connections opened | Reports of dials that timed out | The peers of three nodes | Final blocks |
| --- | --- | --- | --- | --- |
| before | 23,238 | 2,161 | 10; 13; 2 | 0 |
| with the bound, and no dialling back | 13,410 | 1,890 | 25; 29; 19 | 0 |
| with only X25519 as well | 14,545 | 272 | 48; 48; 38 | 7 |

Eighty producers on two shared cores have far less than they need when idle. There the bound cut the connections of 70 s from 106,616 to 39,614, but three nodes had only 3 to 9 peers, against none. That was not run with X25519.

Sixty producers on three shared cores link again no slower. A restarted one had all its peers in a median of 0.56 s against 1.97, and with 19 paused in 0.56 s against 1.11, over seven restarts each.
When the 19 resumed, the mesh was whole in 6.1 s against 14.4. With 19 killed a restart took 0.60 s, and the run of the old code was ended before that step.

## The original script for starved producers

It demands that the calm producers use under 70% of three cores, and otherwise ends as a broken set-up. On nearly quiet cores they used 68%, and it passed with 22 blocks in 23 slots. So a little other load is enough to break it.
`starved` has the same producers, cores and shortage, without that demand. It wants every slot from the 4th to the 20th, where the original wants 80% of those from the 8th to the 30th.

## Where a monitor waits

Two surges, of 40 and 50 s, sampled the monitoring thread's kernel stack every 10 ms. **Neither showed an answer over 92 ms**, so the 672 ms remain unexplained. In answers over 60 ms the thread ran for about 1 ms or less,
and waited 13 to 62 ms for its core. The asker itself waited up to 40 ms for one.

Only one thing was seen to block the thread: `accept` waited up to 42 ms in `expand_files`. Whenever a process with threads doubles its table of open files, Linux waits for a grace period of RCU, which depends on every core of the machine.
That is the suspect, since it is rare, holds up all three routes, and should take longer on a busy machine. Growing the table before the first thread starts would avoid it. That was not tried.

## Two more surges and stalls

Two runs of `surge_collapses` on a busy machine each missed one thing. With a peak of 4,396 a second, the first drained at 3,429. With a peak of 4,642, the second drained at 4,819, but an answer of the monitoring took over 250 ms.
In two runs of the long stall, finality was back after 45 and 173 s. The second had every balance right, and its memory rose to 325 MB during a pause and fell back to 135. The first [gave no report](ci.md#tests-that-failed-now-and-then).
