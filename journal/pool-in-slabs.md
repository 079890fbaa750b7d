# The cost of taking a transaction

## The problem

HTTP, admission and the pool should take 2 µs of a transaction, and took 8 to 11. That was more than its signature, or its execution.

**Method.** One producer is pinned to 2 cores of a Zen 5 that is running about twice as many threads as it has cores. The bench sends 50 transactions to a request, and checks
every balance. A figure is a thread's processor time for each transaction offered, in µs, so refusals and their retries are inside it. The waits of these runs were ruled by the machine's load.

- *Skewed:* 80,000 transfers a second among 400,000 accounts.
- *Uniform:* 60,000 a second among 3 million, from 300,000 senders, a tenth of them token calls and votes.

The pool's lookups were 14% of the node's profile. It holds 100,000 to 300,000 transactions, in three hash maps with large entries: by id, by sender, and by sender and nonce. Each lookup
missed the processor's cache by itself. The outbox's ordered map was another 2%.

## What each change gained

| Change | Threads | Skewed, before | After | Uniform, before | After |
| --- | --- | --- | --- | --- | --- |
| rows in slabs behind an index of 8 bytes a place, fetched 64 at a time, and a sender's nonces as 128 bits of its row | `inbox` | 4.5; 4.0 | **2.1**; 2.2; 2.1 | 5.0; 5.2; 4.8 | **2.6**; 2.8; 3.0 |
| the outbox's lanes are plain queues, and fetch ahead | `replica` | 1.04; 0.84 | 0.63; 0.59; 0.57 | 1.20; 1.00; 1.03 | 0.55; 0.65; 0.64 |
| requests of 25 transactions or more have the next ones gathered for up to 5 ms | `api`, `api-upkeep` | 3.08 | 2.82; 2.67 | 3.51; 3.38; 3.86 | 3.48 |
| all three | the whole node | 14.0; 12.3 | 11.0; 10.6 | 21.6; 21.6; 19.9 | 19.3 |

The second skewed run of the old code had taken only seven eighths of its load by then. The gain of gathering is hardly above the noise. The last uniform figure includes 0.6 µs of
[more frequent checkpoints](resident-state.md#bounding-a-restart). The skewed node's peak memory fell from 697 and 774 MB to 624 and 620.

A nonce that lies 128 or more from its sender's other pending ones still goes into a map, as cancels and rivals do.

Huge pages (`MIMALLOC_ALLOW_THP=2`) took the old code's uniform run from 21.6 to 18.1 µs, with no more memory, in one run. [A node with a large state now has them](uniform-keys.md).

## Repeats

A repeat of a final transaction had its signature checked and went to the replica, and only then was the index asked. Asking first would cost every first try a read of the state.
So each repeat that is found has the next eight transactions screened, and a node that sees none screens none.

`tests/regression/cases/network/old_repeats_delay_a_bystander.py --senders 300000` sends 590,000 final transfers again, in random order, to a node on 2 cores. Each row is one run.

| | Repeats answered a second | A bystander's worst p99, where 2,000 ms is usual |
| --- | --- | --- |
| before | 33,000 | 2,325 |
| screened before the signature | 31,500 | 2,594 |
| and the index's pages are skimmed | **130,700** | 2,256 |

**The signature was a wrong guess.** Screening alone gained nothing that this test shows. Decoding whole pages of the index was 41% of the profile. A lookup now adds up only the keys, stops at its own, and passes the
rest of each entry with no branch. A repeat then takes at most 15 µs if both cores were full, which was not measured. It still costs more the more runs the index has, so a repeat from deep in a long history may cost more than a first try.
A filter for each run would end that, for about a byte of memory an entry. It was not built. The bystander's target of 10% is still missed.

## Nonces out of order

A nonce below its sender's highest word of 256 lies in a second tree. A block now reads those rows 64 transactions at a time. `ledger --example blocks 400000 transfers` times it.

| Median ms for 100,000 transfers, three runs in turn | In order | Half of them in an older word |
| --- | --- | --- |
| before | 136; 134; 142 | 252; 247; 238 |
| after | 130; 135; 125 | 199; 188; 219 |

They still cost half as much again, since a second row is written. Keeping two words in the account's row would end that, but changes every root.

## The misses

**Taking a transfer costs 5.3 to 5.6 µs, where the aim is 2.** The `api` threads' 2.7 include serving each block's outcomes to the bench, and freeing old states. Their hottest line is the switch between threads.
A decoded transaction is still copied three times, and admission reads its sender's row, which was 3% of the first profile. Sharing one allocation among a request's transactions would save a copy.
It was not built, since one transaction that waits would hold the whole request.

**The uniform rate did not rise.** It is bounded by the wall time of execution, which may take 45% of a slot. A block of 120,000 took 0.8 s, with the processor a third idle. Calls run one after another on one core.
