# The wait on separate machines

## The questions

One machine cannot run 60 producers with two cores each, and its kernel cannot delay packets. So these need separate machines:

1. Where does the wait go on dividend day, at 300 ms and at 2 s blocks, and with 19 producers silent? Does the entry node still collapse, now that its syncs are 10 ms apart?
2. What does each change that this suggests gain by itself?
3. Do the required figures hold on the final code, and which slot bears faults best?

## The method

Every run has 60 producers on ordinary links with CUBIC, which was set and checked on each machine. The load comes from a machine at the entry node's site, with the same loss and jitter.
A script kills the producer that leads about 3 s after the landing, just before its slot, and starts it again 20 s later. Silent producers are every third one, stopped with SIGSTOP. No leader is killed then, since that would leave no final quorum.

Beside the bench, `examples/senders.rs` sends 50 transfers a second with `Client::send`, from 50 clients. The bench counts as it always did.

Each figure is one run. The trials last 70 or 80 s and include the peak, so their p99 is higher than that of five minutes. **The machines were not alike.** The first set had no AVX-512.
The second had it, but on several of its machines the host took 0.3 to 0.9 cores, and which ones changed from run to run. So only runs through the same entry node of one set compare, and a difference of 100 ms in a p99 may be chance.

## Where the wait went

These are `249deb70`, on the first set.

| ms | The bench: p50; p99; worst 10 s | Refusals | The payout |
| --- | --- | --- | --- |
| fast profile | 1,183; 18,884; 21,585 | 713,318 | 3.8 s |
| the same, with 19 silent for its second half | 703; 6,829; 10,093 | 139,212 | 4.2 s |
| default profile, for 4 minutes, in which the payout had not begun | 1,377; 2,371; 2,495 | none | |

**The disk is no longer the cause.** The entry node saved a vote in 3.3 ms at the median, and others in 2.7. Before its syncs were spaced, the means were 80 and 5.

**The entry node had no processor time left.** Of its two cores, the tunnel and the kernel took 0.8, the host 0.23, and the node 0.84. Other producers had calm blocks final after 160 to 200 ms. Three things made it worse:

- It switched threads 10,000 times a second at 2,000 requests and 2 s blocks. A profile put about 30% of its time in switching and waking, and 45% in the kernel.
- Leaders named the extensions that *they* had time for. The entry node ran them at a quarter of their speed, and fell up to 1.5 s behind.
- Once a reply is later than 40 ms, TCP acknowledges the request and the reply in packets of their own. Its packets doubled at the peak, which that probably explains in part.

At 2 s blocks the tail was lost packets. Admission, the status and the outcomes each had a p99 of about 230 ms, on a round trip of 5.

## What each change gained

First on one busy machine: one producer with `process.threads=2`, 4,000 lone requests a second, and three runs of each in turn.

| Change | Cores | Switches a second | p50, ms |
| --- | --- | --- | --- |
| none, but for one queue of requests in place of two | 0.41 to 0.46 | 5,600 to 6,600 | 173 to 179 |
| only groups at least 10 ms apart | 0.40 to 0.42 | 4,800 to 6,100 | 167 to 178 |
| only one thread for each pool in place of two | 0.40 to 0.41 | 3,300 to 4,300 | 170 to 176 |
| both | 0.33 to 0.38 | 2,800 to 3,500 | 167 to 177 |
| both, and naps of 4 ms | 0.33 to 0.34 | 2,100 to 2,300 | 177 to 186 |

So a quarter of the node's time goes, for about 8 ms of wait. Naps on the links took an idle producer among 20 from 691 switches to 654, which is hardly anything.
Among 60 under load, the links' threads took 0.06 to 0.08 cores with naps and one bulk thread, and 0.11 with neither.

Then on the second set of machines, at 300 ms blocks:

| Changes | Entry node, and what its host took | The bench: p50; p99; worst 10 s | Real clients: p50; p99 | Refusals |
| --- | --- | --- | --- | --- |
| all switched off, but for the one queue and its larger groups on a slow node | A, 0.04 cores | 443; 843; 963 | 426; 791 | none |
| those above, sooner resending, few extensions for a late entry node, checkpoints at a lower priority | A, 0.04 | 458; 1,082; 1,224 | 443; 992 | 6,374 |
| the same | B, 0.37 | 511; 2,798; 6,143 | 488; 1,746 | 121,633 |
| the same over QUIC | B, 0.06 | 456; 946; 1,136 | 439; 842 | 2,325 |
| over TCP, with the thread for requests at almost the chain's priority, and less folding | A, 0.05 | 442; 783; 848 | 430; 731 | none |

**Most of the way from 19 s to 0.8 was the faster machines, and not the changes.** Whether the final code holds on the first set is not known, since no such set was had again.

**The first attempt made it worse.** Linux shares a core by thread, so one thread for requests in place of two halved their share. While a block ran, every request queued, and the slowest senders spent 195 ms on a status, where they had spent 17.
At niceness 1 that is 23. The thread can still take only one core, and its blocking work keeps the clients' priority.

| Change | What shows its own gain |
| --- | --- |
| a least time-out of 50 ms | the p99 of admission went from 236 to 163 ms, of the status from 66 to 45 and of the outcomes from 118 to 87, between the first and the last line. The other changes are in that too |
| few extensions for a late entry node | the overloaded entry node B was at most 0.58 s behind through the payout, where that of the first set was 2.2 s. The payout then took 5.2 s, against 2.0 to 3.6. In the simulator, a slow entry node stays within 3 blocks, and does not without it |
| folding in a fortieth of a short slot | folding takes 11.8 s in place of 5. Its gain in the wait was not measured apart |
| checkpoints at niceness 13; larger groups on a slow node; few extensions while finality lags | only reasoned |

The option for the time-out has no safe wrapper in any library that we use, so it is declared with the macro that nix offers for that. The clients cannot set it: reqwest gives no access to its sockets, and nor does a browser.
So **a lost request still costs its sender 200 ms**, and a lost reply 50.

## QUIC against TCP

`experiments/quic` carries all of the mesh's frames over quinn with BBR, with votes as datagrams and an acknowledgement for every tenth packet. These are one producer that takes no load, in the runs above.

| | TCP, three runs | QUIC |
| --- | --- | --- |
| packets received a second | 2,915 to 2,946 | 2,414, of which an estimated 100 are the idle TCP links' |
| cores in the threads for links | 0.06 to 0.08 | 0.14 |
| from the slot to the commit: p50; p90; p99, ms | 173 to 176; 215 to 230; 336 to 346 | 175; 215; 271 |

An idle producer among 20 on one machine took 0.056 cores with QUIC, and 0.042 with TCP.

TCP stays. A quorum of 41 in 60 already hides a lost vote, so the median is the same. The p99 is three blocks of a run, and depends on the killed leader. QUIC would need UDP opened at every producer, and the bounds on strangers built again.
It may do better where no voter can be spared, which was not tried.

## The slot

| Slot | With a killed leader, through A: p50; p99; worst 10 s | With 19 silent, through B |
| --- | --- | --- |
| 300 ms | 442; 783; 848 | not run. [On the third set](#the-final-code), calm windows had a p99 of 770 to 920 |
| 200 ms | 428; 1,196; 1,352 | 892; 9,748; 12,407, before the last two changes. Its calm windows had a p99 of 1,200 to 1,400 |

The fast profile keeps 300 ms. At 200 the median gains 14 ms of the expected 50, and the calm p99 gains nothing. The 25 guaranteed steps and the three votes of each block cost half as much again, and the entry node has that time least.

## The final code

These ran on a third set, with AVX-512, on a build from just before `92335897` that has all of these changes. None had a violation. **Of the required figures, only the payout's time holds.**

| ms | Entry node | The bench: p50; p99; worst 10 s | Real clients: the same | Required p99; worst 10 s | The payout |
| --- | --- | --- | --- | --- | --- |
| fast, 5 minutes | C | 653; 4,128; 7,344 | 677; 8,495; 11,442 | 900; 1,500 | 2.1 s |
| fast, 5 minutes | D | 453; 2,454; 9,332 | 446; 1,373; 2,238 | 900; 1,500 | 2.9 s |
| fast, 19 silent, 80 s | E for the bench, D for the clients | 692; 6,967; 7,339 | 627; 6,925; 7,431 | 2,000 | 4.5 s |
| default, 200 s | D | 1,392; 2,439; 2,812 | 1,356; 2,407; 2,796 | 2,400; 2,800 | did not land |

C was simply the first machine, and its host took 0.6 cores. D was then chosen because its host had taken little. A run with 19 silent through C was stopped during its setup, for lack of time.
The default run has the payout's start and the crowd of calls, in which the leader was killed. It lacks the landing, which comes after 27 minutes.

**The fast profile misses because the entry node is full at the peak.** Through D, 26 of 30 windows had a p99 under 900. The landing brings 4,000 lone requests a second, beside the waiting calls. For 20 s it then had only 0.06 to 0.15 cores idle.
The bench counted 138,808 refusals, and its slowest 1% spent 4 s on admission. D needed 0.60 cores for the calm load, where A needed 0.39. So the 783 through A holds only for a fast machine.
It is probably the machines that differ, since producers of the third set took from 0.11 to 0.20 cores to run the same blocks. But other changes also lie between the two builds, and they were not run side by side.

The bench's one client holds all its senders back after a refusal, which may be why its worst window through D is four times the real clients'. On the other hand, each real sender makes three requests where the bench makes one, and only 50 a second were real.

**With 19 silent, every sender waits for the slowest of 41.** The slowest 1% spent 6.9 s in consensus, and none was refused. C was among the voters, and its host took a whole core. It is the likely cause. Naming fewer extensions was not enough, since steps, starts and transactions must be run anyway.

**The default profile misses by 39 and 12 ms.** Nine of its twenty windows had a p99 of 2,267 to 2,350, against a limit of 2,200. The slowest 1% spent 182 ms on the announcement, since D took up to 420 ms to run a block. The worst window is that of the crowd and the killed leader.

**The targets are out of reach at this slot.** A wait is up to 300 ms for the slot, 70 for the last batch, about 155 for the votes and 30 for the client. That is the calm p99 of 585.

What to try next, by the size of what it might gain:

1. Keep the entry node from filling: hold back the crowd of waiting calls before any ordinary transaction is refused, and let clients leave a node that is late.
2. Pace checkpoints. Syncs stalled for 40 to 70 ms in 3% of blocks or more, probably when a checkpoint used up the disk's 125 MiB a second.
3. Let fewer computations start in a short slot. Through C, their start alone put the node 3.6 s behind.

## What was left out

**The fast path.** The finalize phase that it would save took 37 to 41 ms at the two nearer sites, of a p99 of 780. It changes what is final, and its checkers cover no restart, lost disk or handover. It was not model-checked on the real code, so it is not built.

**Pieces within a site, and votes checked together.** On the second set, voters waited 0 ms for batches in 97% of blocks, and that design [doubles what the entry node sends](fewer-packets.md#pieces-within-a-site). The whole thread for votes takes 0.04 to 0.05 cores.
