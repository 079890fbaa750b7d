# The entry node at the peak

[The last runs on separate machines](wait-on-machines.md#the-final-code) missed the required waits. This entry finds two causes, and says what was done about each. [The final runs](#the-final-runs) and [those on slower machines](#the-rows-that-were-left-open) have the figures as they stand.

## The questions

Only separate machines show what a packet and a wake-up cost.

1. Where does the entry node's processor time go at the peak, and was the miss due to `devnet` making every node an archive?
2. Why do 19 silent producers cost seconds?
3. What does each change that this suggests gain by itself, with old and new on one set of machines?
4. Do the required figures then hold through a slow machine as well as a fast one?

## The runs

These are `06194a8f` in the fast profile, by [the same method](wait-on-machines.md#the-method), but with `archive = false`, which is a producer's default outside a devnet. Each is one run of 65 s that includes the peak, so its p99 is higher than that of five minutes.
The machines had AVX-512. In the first run the host took 1.6 of the load machine's 6 cores. No run had a violation.

| ms | The bench: p50; p99; worst 10 s | Real clients: p50; p99 | Refusals | The payout |
| --- | --- | --- | --- | --- |
| a leader killed | 548; 6,643; 8,296 | 511; 3,450 | 104,638 | 3.2 s |
| 19 silent, through another node | 743; 3,457; 4,088 | 668; 3,543 | 3,055 | 6.0 s |

So the guess that archives caused the miss was wrong.

## The entry node is full

Its slowest 1% of senders spent 7.1 s on admission, and 146 ms on consensus. It had no idle time for 16 s. In that time the node got 0.9 cores, the host took 0.3, and the tunnel that carries the packets took most of the rest, with the kernel.

A profile of 6 s at the peak, in a third run, is flat. No function of the node has over 1.3%.

| Work | Share of the machine |
| --- | --- |
| the tunnel, and the kernel's workers for its device | 30% |
| running blocks | 18% |
| requests, with their upkeep and monitoring | 17% |
| checkpoints and pruning, in spite of their low priority | 7% |
| clients' signatures | 6% |
| votes | 5% |
| the replica's thread | 5% |
| the inbox | 3% |

| Connections | Packets out a second, and those with data | Packets in, and those with data |
| --- | --- | --- |
| clients | 6,345; 2,921 | 6,189; 3,428 |
| pieces of batches | 1,959; 1,933 | 1,385; 34 |
| votes | 1,299; 565 | 1,426; 1,068 |

Two thirds of the packets are the clients', and half of those are bare acknowledgements. A lone request costs about four packets. Gathering the bench's requests in its one client would remove most of them, but would do nothing for members who each have their own.

At the peak, over half of the transactions offered are calls to a locked contract, which will wait anyway. Letting those give way is the first thing to try.

## With 19 silent, most blocks are not final by themselves

The earlier guess was one slow voter. But the traces show that at the peak only 6 to 9 of every 16 blocks got their own final certificate, against 13 to 17 before it. The blocks themselves came on time.

A producer that prepares the next block forfeits its finalize vote on this one. At the peak the last of the 41 confirm votes comes about 300 ms into the slot, which is when the next proposal does.
Where no voter can be spared, one forfeit is enough. The block then waits for a later one, and the leaders pause for finality only once it lags by four blocks.

In the consensus tests' virtual time, 21 of 30 producers with trips of 20 to 120 ms and three slow ones made 92 blocks in 30 s, of which 25 were final by themselves.
So a producer now *lingers*: it puts off its prepare vote until the parent is an anchor, for at most 350 ms after its confirm vote. That changes only when a vote is cast.

| In that virtual time | Blocks | Final by themselves |
| --- | --- | --- |
| no lingering | 92 | 25 |
| only while each voter's latest vote shows that it may yet finalize (not kept) | 99 | 79 at best |
| while a final quorum has voted on one of the last few blocks | 100 | 100 |

The first design probably took a prepare vote that had overtaken its voter's finalize vote for a forfeit, and gave up. Nobody lingers in a thin committee, or in slots of a second or more, where it gains nothing.

Two tests failed on the way, and both pass unchanged with those two limits.

- `changes_among_crashes` failed at seed 166, for lack of progress. Blocks were still becoming final. But the test tells only one producer of a change, and that one's disk was wiped before it had told another. A real node finds the change in the chain. Without any lingering seed 471 fails alike, so the test now shows a forgotten change again.
- `twins_of_19_of_60` caught one twin where it expects two, while producers still lingered in 2 s slots. Without any lingering, it catches none with three of the seeds 0 to 11. Why was not looked into. No final block forked.

The exhaustive searches have 2 s slots, so they now meet no lingering. They passed unchanged before that limit was added, too.
Of the first test's seeds 0 to 2,999, five still stall with or without lingering (703, 1700, 1946, 2415 and 2921), and 976 only with it. In the three that were traced, which include 976, the test wipes a second disk of three while the first is still recovering, so too few witnesses are left. No block was undone.
[A later entry](lingering-checked.md) has searches with lingering, and the cause of those stalls.

## What each change gained

These are `experiments/entry-switches` on one set of machines, all AMD EPYC of family 26 with AVX-512 IFMA. A loop took 0.43 to 0.95 s on those of the load's site, and **the entry node was the slowest of them**.
Each is one run of 56 to 70 s in the fast profile. That machine's calm load moved between 0.5 and 0.7 cores from run to run, so only large differences count.

| With a leader killed, ms | p99 | Worst 10 s | Refusals |
| --- | --- | --- | --- |
| only lingering, as the machines' first run | 2,301 | 2,813 | 68,574 |
| lists take turns at 1,000 calls a second; groups of 10 ms; clients' work at niceness 1 | 6,254 | 7,723 | 227,563 |
| the same at 250 calls a second, and housekeeping waits | 2,084 | 3,704 | 192,071 |
| those turns and that waiting, with the usual groups and priorities | 1,628 | 2,660 | 116,363 |

The refusals include each call of a list that was held for too long. Turns and waiting were not measured apart, and the first line shows that together they gained little while the door still refused.

| With 19 silent, on the second line's switches | Consensus: mean; p99 | Blocks that the entry node timed in the last 18 s |
| --- | --- | --- |
| no lingering | 427; 3,035 | 49 |
| lingering | 263; 532 | 61 |

The whole wait was no better for that (3,736 and 7,184), since the entry node collapsed in both.

**Wrong guess: a reply within 40 ms would save the bare acknowledgements.** They are a third of the packets, but a full node cannot reply that soon. Smaller groups only cost more, and clients' signatures at a higher priority took time from the thread for requests.

**A low priority does not keep housekeeping out of the way.** At the peak, checkpoints and pruning at niceness 13 got 0.1 to 0.28 cores. The thread for requests, at niceness 1, got 0.22 and was waiting for a core all the rest of the time.
Linux probably leaves them the core that they share with the tunnel, since that one never looks idle. So they now do not begin in a peak. One that has begun goes on, because it holds the store's writer.

**The door turned a small shortage into seconds.** With those two changes the node was short by perhaps a tenth, for 10 s. The door refused a share once it was 200 ms late, and told each to wait a millisecond for each refusal of the last second.
The refused came back, and cost the thread for requests as much again. So in a peak the door bears 500 ms more.

What it costs: a strained node takes longer over a crowd of waiting calls, holds up to 96 MiB more of unsaved state, and may have 15 s more to replay after a crash.

## The final runs

These are `ad5dd572` with the changes above, built with 16 codegen units, on another set of the same processors. The loop took 0.44 to 1.12 s at the load's site. S was its slowest machine, and M its median, with 0.84.
The bench now downloads outcomes in brief and the mesh paces its bursts, and both are in these figures. The first line lacks the pacing, and was the machines' first run. Each is one run, and none that ended had a violation.

| ms | Through | The bench: p50; p99; worst 10 s | Real clients: the same | Required | The payout |
| --- | --- | --- | --- | --- | --- |
| fast, 66 s | S | 1,276; **3,127; 3,545** | 1,378; 10,317; 10,806 | 900; 1,500 | 3.2 s |
| fast, 5 minutes | M | 465; 715; 1,066 | 463; 695; 1,097 | 900; 1,500 | 3.1 s |
| default, 5 minutes | S | 1,385; **2,425; 2,810** | 1,386; 2,417; 2,781 | 2,400; 2,800 | not reached |
| fast, 19 silent, 265 s | S | no report | | 2,000 | about 3 s |

**The fast profile holds through the median machine.** Its peak had a p99 of about 760. The 50,000 waiting calls were parked in 31 s, where they had taken 10 to 14. Through S they took 42 s in the default profile, and 59 with 19 silent. The worst window came in the calm, from one gap of 0.8 s between blocks, whose cause was not found.

**It does not hold through the slowest.** S missed before the peak: while the 499 computations filled their heaps, it needed over 500 ms for a block, even after the senders had left it, and fell 4.6 s behind.
A machine's first use of its memory probably adds to that, since the other set's first run was also bad there. Blocks have 25 guaranteed steps, so only a change of the rules, or leaders who wait for the entry node, could prevent it. Neither was built.

When the senders came back and resent, the threads for requests took 2.5 times their usual time for 30 s, with 14,000 switches a second. By the code, repeats had turned on the screen for 65,536 further transactions, and each lone one changed threads for it.
A lone first try is now screened from memory. That came after these runs, so its gain is only reasoned.

**The default profile misses by 25 and 10 ms through the slowest machine,** and was not run through another. The limit is 2,200, and calm windows had 2,300 to 2,350. The slowest 1% spent 229 ms on their request for a status, though the node was a third idle.
That request waits for the index and then changes to a thread of low priority, so answering it from memory is the next thing to try. The run has the crowd of calls, in which the leader was killed, but not the landing, which comes after 27 minutes.
On the first set, 165 s through the slowest machine gave 2,503 and 2,932. The slowest 1% then spent 222 ms on the bench's download of outcomes, and now 24. That is no gain for a member.

**With 19 silent there is no figure for the whole wait.** The machines were given back while the bench still waited for the silent ones to catch up. The entry node's own log has 877 blocks in those 265 s, so nearly every slot had one that was final by itself.
From the slot to the commit they took 322 ms at the median, 612 at the p99 and 773 at most. That leaves 2,000 within reach, but says nothing of admission.

**The targets remain out of reach,** for [the same reasons](wait-on-machines.md#the-final-code). A lone request still costs the thread for requests about 55 µs. Its profile is flat, so only a server without hyper would cut that much, and none was built.

## The rows that were left open

These questions need 60 machines, and were written down before the runs.

1. What is the fast profile's whole wait with 19 producers silent?
2. Does the default profile hold through the median machine, and what makes its request for a status slow?
3. Does the fast profile hold through the slowest machine, now that a lone first try is screened from memory?

The entry nodes are chosen once, before any run. Each of the 20 producers at the load's site times one loop five times, and they are ranked by their medians. S is the slowest, and M the eleventh fastest.

These are a release build of `41b860d7`. **The machines were of an older kind than in the final runs:** AMD EPYC of family 25, without AVX-512. So the two tables do not compare. The loop, which is not the earlier one, took 0.51 to 1.06 s at the load's site, and 0.67 on M.
Each line is one run of 5 minutes on a new chain. They are all the runs that were made, in their order. The first five had no violation.
**The last had two:** two producers did not reach the final height, because their machines were lost during the run, with their logs. Why is not known. Their nodes had been seen to use at most 0.7 GB of the machines' 8.

| ms | Through | The bench: p50; p99; worst 10 s | Real clients: the same | Required | Refusals | The payout |
| --- | --- | --- | --- | --- | --- | --- |
| default | S | 1,393; **2,408**; 2,655 | 1,355; 2,369; 2,555 | 2,400; 2,800 | 26,250 | not reached |
| fast, 19 silent | M | 679; 1,717; 2,488 | 654; 1,591; 2,477 | a p99 of 2,000 | 92,450 | 5.8 s |
| default, with a status from memory | S | 1,395; **2,407**; 2,770 | 1,355; 2,366; 2,589 | 2,400; 2,800 | 60,800 | not reached |
| fast | S | 547; **8,301; 9,736** | 524; **6,917; 8,392** | 900; 1,500 | 168,184 | 3.7 s |
| default | M | 1,378; 2,397; 2,636 | 1,347; 2,378; 2,606 | 2,400; 2,800 | 54,700 | not reached |
| fast | M | 511; **1,939; 2,639** | 498; **1,152; 1,616** | 900; 1,500 | 138,100 | 2.5 s |

The bench seeks its worst 10 s from every second, and the real clients from every tenth. In the default profile the leader was killed 66 s after the payout began, in the crowd of waiting calls.
The silent producers were stopped 11 s before the load began. The bench was given only the other 41, so it read from those and checked those.

**The default profile stands at its required p99.** It is 3 ms under through M and 8 over through S, and another run could fall on either side. The worst 10 s holds through both, and so do both figures of the real clients.

**With 19 silent it holds through M.** The slowest 1% spent 1.4 s in consensus, where every voter is needed. The worst window began 5 s before the payout did, while the computations filled their heaps. It was not run through S, which misses 2,000 even with nobody silent.

**The fast profile still fails through S.** For 50 s after the landing, S had 0.01 to 0.14 cores idle, and its host took about 0.3. The slowest 1% spent 3.4 s on admission and 4.6 s on a status. Half of the calm windows had a p99 over 900 too.
So screening a first try from memory is not enough. Its own gain is still unknown, since the older build was not run on these machines.

**On these machines it fails through M too.** M had 0.05 to 0.17 cores idle for 20 s after the landing, and the slowest 1% spent 1.3 s on admission. So the 715 and 1,066 of the final runs hold only for the newer processors.

### A status from memory

In the first run a script made two requests at each of 43 final blocks. A status, which changes threads, took 51 ms on average. A balance, which does not, took 24.

`experiments/status-from-memory` therefore answers for a recent successful transfer without changing threads. **It gained nothing that one run can show:** the real clients' median stayed at 1,355 ms, and their p99 moved by 3. It was not kept.
The script was to time such a status in that run too, but recorded nothing.

The code suggests two reasons, and neither was tested:

- A real client's request is held, and the task that wakes it still reads the block on a thread of low priority. That would have to move as well.
- The bench asks about the transaction that it sent last, which no block holds yet. To say so, the node must search the index's files, so the change cannot serve that request.

The 229 ms of the final runs did not come back. In the three default runs the slowest 1% spent 90, 146 and 101 ms on a status.
