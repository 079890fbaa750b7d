# Running the whole day

[runs-of-the-first-release.md](runs-of-the-first-release.md#dividend-day) has the figures. This is how they were come by.

## What was planned, and what could be had

The plan was 60 machines, once at one site and once over three. At first only 49 could be had, and time for one
run. The choice was between 49 producers with a machine each, and 60 producers with 11 machines
doubled. The second keeps the real quorums and the real number of messages, and errs on the slow side.
Three sites were chosen over one for the same reason.

## Where the wait goes

In that run the p99 was 2,342 ms, and waiting for a slot accounts for 1,980 of them.

| Part | ms | Source |
| --- | --- | --- |
| a transaction that misses the last batch waits for the next slot | 70 | the sealing lead |
| from the slot to final, at one node | 165 to 188 | `/v1/activity`, in an ordinary stretch |
| the sender's trips to its node and back | 0 to 60 | the bench stood at one site |

Hashing frozen state, the scheduler and the landing do not appear, because steps run ahead of the slot:
27 ms a block on average, at one node that was sampled.

## Wrong guesses

- The bench assumed that the first of 499 computations would start in its first block. A block freezes
  only 64 MiB of new computations, so it can start several blocks late, and the first soak died of it.
- Memory was blamed on the state's cache. It was the allocator's huge pages: 730 MB against 420 without.
- The heaps were taken to be full from the start. On guaranteed steps alone, making 2 MB of random words took about 28 steps,
  or 560 blocks, so in the first whole day only the last third of the payout ran beside a full gigabyte.

## Filling a gigabyte in a minute

Spare units cannot do it: 499 heaps at 7,000 units are 350 whole blocks, or 12 minutes. A cheaper generator cannot either, since a word costs at least 8 fuel
to make and store. But `memory.copy` costs 1 fuel for 32 bytes. So a computation makes three pages of random words, and copies each of its other pages
from a different offset in them. That takes at most three steps, and 499 heaps were full within 32 blocks. The bench asks a node what each computation
holds, calls the payout only then, and reports the sum: 1,007 MB at the start and at the end, in a run of all 799 blocks on one producer with short slots.

No two pages are equal, in one heap or in two, and no page can be compressed. A whole heap could be, at first. The state stores, hashes and sends each page
by itself and compresses nothing, so a node's cost is that of random bytes. Each write then puts about 185 new random words into its page, where it used to spend that fuel on arithmetic.

Among 3 producers of 2 cores, the minute of filling took a node to 661 and 694 MB in two runs, against 550 to 560 afterwards.

## What that run left open, and what came of it

| Left open | Then |
| --- | --- |
| three blocks full of import calls needed three to five rounds | a block's calls are bounded by [effort](effort.md). Those blocks now become final in 0.13 to 0.30 s, and loading takes 120 s instead of 20 |
| the heaps were full only for the last third | they fill by copying, in 32 blocks, and the payout waits for them. Memory rose from at most 619 MB to at most 700 |
| the worst 10 s was 2,975 ms, with an aim of 3,000 | 2,878 ms over three sites. The kill still costs its block 560 to 610 ms |
| 500,000 waiting calls raised the p99 by 15% | 3 to 5%: see [waiting.md](waiting.md). The release of 50,000 went from 3.8 s to 9.9 |

## On 60 machines

There are three runs, because the first at one site had no kill. The script that was to kill the leader asked for a block that was only
confirmed, got the 404 that the API gives until it is final, and died. The report gave it away: its longest gap was 2,150 ms, where a kill costs
over 500. So the day was run again, and the first run shows what the kill costs: at least 330 ms of the worst 10 s.

The two runs at one site differ by 54 ms in p99, which is more than one late block among 851 explains. Other networks shared the hosts during both,
more of them during the second. The cause was not looked for.
