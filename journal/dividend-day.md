# Running the whole day

[docs/performance.md](../docs/performance.md#dividend-day) has the figures. This is how they were come by.

## What was planned, and what could be had

The plan was 60 machines, once at one site and once over three. Only 49 could be had, and time for one
run. The choice was between 49 producers with a machine each, and 60 producers with 11 machines
doubled. The second keeps the real quorums and the real number of messages, and errs on the slow side.
Three sites were chosen over one for the same reason.

## Where the wait goes

The p99 was 2,342 ms, and waiting for a slot accounts for 1,980 of them.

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
- The heaps are not full from the start. On guaranteed steps alone, filling 2 MB takes about 28 steps,
  or 560 blocks, so only about the last third of the payout ran beside a full gigabyte. That third
  includes the wipe, the landing, the rush and the kill.

## What it left open

- **Blocks full of calls are too slow for these machines.** While the members were loaded, three blocks
  of the full `ordinary_units` needed three to five rounds. The budget was chosen from transfers, and from
  calls timed on a faster processor. Calls now have [a bound of their own](effort.md).
- **The worst 10 s is 2,975 ms**, just inside the aim of 3 s. The kill costs its block 500 ms.
- **500,000 waiting calls** raise the p99 by 15%, where 50,000 raise it by under 1%.
