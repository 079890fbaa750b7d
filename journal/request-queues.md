# Request queues

## The problem

Offered 30,000 lone payments a second, a node refused some after spending most of a payment's cost on them, and the admitted waited 4 s.
Beside a flood of reads, it refused payments and answered the reads, since only submissions met its load shedding. Through followers, senders waited 37 slots when blocks were full.

Real nodes ran `scenarios/quick` for 20 s, in a build without LTO, on 2 cores of an AMD EPYC with AVX-512 IFMA. The machine had a load of 60 to 100 on 32 cores. Each figure is one run, and no run had a wrong answer.

## Requests

| Option | Outcome |
| --- | --- |
| One admission rate, corrected after each block by the senders' wait | A prototype fell to 550 payments a second where the old shedding kept 9,500. A refusal costs nearly as much as a payment, so it shortens no queue. With 2 s slots it learnt so slowly that it gave 50 to 60% of the rate |
| Threads of a lower priority for reads | Not built. A member reads and then pays, so every connection would change threads twice |
| A semaphore for reads | Not built. Tokio runs tasks that another thread has woken only now and then while its own queue has work, so held payments would still wait |
| The newest request first | Not built. A client pays even if its read fails, so the unlucky would only pay later, and the p99 would rise |
| **Rounds that begin when a thread is idle, with a queue for each class** | Kept. It measures nothing and learns nothing |

| | Before | Three queues | Four queues |
| --- | ---: | ---: | ---: |
| `crowd`: final a second | 8,254 | 10,822; 9,860 | 14,650 |
| the p99 of the admitted, ms | 3,955 | 16,678; 28,793 | 1,491 |
| refusals | 18,483 | 2,835; 3 | 0 |
| `reads`: the payments' p99, ms; refusals | 707; 369 | 442; 0 | |

The last column had a quieter machine, so its rate is flattered.

**Wrong guess: that all reads can share a queue.** The bench follows the blocks with one request after another, and each waited over a second behind the members' reads. It fell 16 s behind, as any explorer would.

With no refusals, a crowd's wait is the number of its connections divided by the node's rate. That is 1.1 s here and 1.5 s on one core, where 10,073 a second were final with a p99 of 2,001 ms. It would be 8 s on a node that serves only 2,000 a second.
A member's wait is then spent on their read, which is never refused, since a refusal would cost as much.

## What the queues replaced, and what they could not

The 1.5 s stay of a refused request is gone, and so is the extra lateness that a peak bore. Both kept refusals from eating the threads for requests.

| Kept | Because |
| --- | --- |
| Refusing by the backlog of signature checks | A list costs the threads for requests 3 µs a transfer, and the checks 7. So those threads are idle while the checks are seconds behind, and no queue forms here |
| Refusing for lack of room in blocks or on links | It needs a transaction's class, which only its body shows. A cancel must pass when a transfer cannot. In `full-blocks` the node uses 0.16 cores, and the admitted have a p99 of 2.3 slots |
| Turns for lists of waiting calls, and putting off checkpoints in a peak | They spare the replica, the links and the disk. Their gain was measured on 60 machines, and was not measured again |

## Followers

A follower cannot tell a lasting overload from the end of a backlog, and [two rules that guessed](the-chains-pace.md#wrong-guesses) refused senders wrongly. Its upstream knows how full its own pool is.

| Option | Outcome |
| --- | --- |
| Withholding acknowledgements while the pool is full | Not built. A follower could not tell that from a lossy link, and its window would shrink |
| A field in the status | Not built. Release 0.5.0 could not read it |
| **A notice when the pool fills and when it has room again, passed down the tree** | Kept. It is an acknowledgement of a name that no flight has, which 0.5.0 ignores |

A follower that has been told still takes 1/32 of a block, so its few senders are not shut out by a flood elsewhere. Hundreds of busy followers could therefore still hold several blocks between them.

One real producer was offered three times what its blocks hold, through six followers. Each line adds to the one before it.

| | 2 s slots: final a second; the p99 of the admitted, ms | 300 ms slots |
| --- | --- | --- |
| before | blocks full; 31,584 | |
| a notice while forwarded transactions wait in the lobby | 5,635; 6,256 | 5,522; 1,084 |
| the notice comes when the pool is three quarters full | 5,454; 3,457 and 5,470; 3,521 | 5,105; 572 |
| a follower admits again as soon as it is told of room | 5,680; 3,761 | 5,594; 749 |

The first rule was late, since everything on its way still joined the queue. With the second, a follower that had refused one sender refused all for a slot, and blocks ran short.
In the simulator the longest wait is now 1.9 slots through 12 followers of one producer, and 2.5 through four producers and their 12 followers.

Seeds 0 to 1,499 passed, and so did the two that had caught the earlier rules.

## Each later change

| Change | Without | With |
| --- | --- | --- |
| A thread for requests on every core: reads a second beside 2,000 payments | 20,372 | 23,999 |
| the same: final a second, of 10,000 lone payments | 8,069 | 9,325 |
| the same: µs for a lone payment at 2,000 a second | 152; 167 | 166; 179 |
| A node admits again as soon as a block has made room: final a second, with a pool of 1.2 blocks | 5,345 | 5,595 |
| the same with the usual pool: the p99 of the admitted, in slots | 2.3 | 2.7 |

So the second thread costs a light load about 8%, probably in wake-ups, and reopening costs the admitted 0.4 slots, since the pool is full for longer.
Questions about a transaction at first shared the payments' queue. They are never refused, so a crowd of them could have had every payment refused. They now have their own. That was not reproduced.

## Against 0.5.0

Release builds of `3d28b970` and of this design ran in turn, three times each for 20 s, with the same bench. The machine was an idle AMD EPYC of 32 cores **without** AVX-512 IFMA, and the first four trials ran side by side on separate cores.
The new figures include posts that are held until final. No run that ended had a wrong answer.

| One producer of 2 cores | 0.5.0 | Now |
| --- | --- | --- |
| `lone`: µs for a payment | 358; 365; 311 | 206; 203; 206 |
| `lone-peak`: final a second, of 10,000 | 1,524; 1,504; 1,629 | 9,885; 9,886; 9,871 |
| its p99, ms | over 21,000 | 591; 518; 524 |
| `crowd`: final a second, of 30,000 | 1,238; 1,195; 1,836 | 15,913; 16,024; 14,715 |
| the p99 of the admitted, ms | over 21,000 | 1,393; 1,356; 1,495 |
| `reads`: answered a second, of 25,000 | 18,486; no report; 21,343 | 24,612; 24,564; 24,596 |
| payments a second beside them, of 2,000 | 0; no report; 225 | 1,969; 1,969; 2,026 |
| their p99, ms | over 27,000 | 473; 387; 374 |
| `peak`: transfers a second | 67,190; no report; 65,630 | no report; 68,730; no report |

A run gave no report if it had not ended after 45 s. None of `peak --cores 8` did, with either release. In `peak` the bench itself was 9 to 10 s late, so its waits say nothing about the node.

## The roofline, and what is left

A lone payment is a read and a held post. A server with no state takes 16 to 19 µs for a read and 55 to 62 for a payment, on a processor with IFMA. There the node took 135 µs at 2,000 a second, and 80 in a crowd.

| At 2,000 a second | Share |
| --- | ---: |
| requests, of which a fifth is the kernel | 59% |
| signatures | 15% |
| the inbox; the replica; upkeep; execution | 6 to 7% each |

No function in the threads for requests has over 2.5%, so only a server without hyper would gain much. None was built.
In lists, signatures take 46%, the inbox 16%, execution 15% and requests 12%. The inbox is still one thread, and batches are still decoded. The blocks of `peak` hold only 279,000 transfers a second, so that trial cannot show more on any number of cores.
