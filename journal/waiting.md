# Waiting: lines in the state

## The problem

While a contract is locked, 50,000 or 500,000 calls to it may arrive. None may be dropped or reordered, whichever nodes crash, and they
must not slow anyone else, their own senders included. When the lock lifts they must run soon, without stretching those blocks.

## Where they wait

A side pool on each node would keep them out of consensus. But then a call survives only as long as the disks that hold it, a node that syncs
from nothing does not have it, its place in line is the next leader's choice, and its sender can spend the fee meanwhile. Each of those needs
a protocol of its own.

`experiments/waiting-pool` runs both on the real ledger and files: 500,000 calls from 20,000 senders, beside 4,000 transfers a block, with 200 of the
senders spending all they have before the lock lifts. The pool is given every advantage: no gossip, no agreement on order. One run on a shared AMD EPYC at a load of
about 50; in three more, on a busier machine and before the senders were loaded together, the lines' blocks took 73 to 105 and 199 to 223 ms.

| | Lines in the state | A side pool |
| --- | --- | --- |
| a block before, and while they all wait | 12.5, 13.0 ms | 12.1, 13.7 ms |
| each of 32 blocks while they arrive | 107 ms | 15 ms |
| each block of the release | 184 ms, for 22 blocks | 67 ms, for 33 |
| work beside the blocks | checkpoints, not timed | 2.9 s of appends, syncs and reads |
| written | 255 MB | 111 MB |
| opening the files again | 88 ms | 527 ms |
| accepted calls that failed for want of money | 0 | 5,000 |

**The pool is faster, by more than was guessed:** 95 ms a block on arrival, and 8 µs a call against 3.4 on release. The lines stay, because only they keep the promise that a
waiting call is never dropped. Nothing in the pool's design stops a sender from spending a fee that one node has set aside.

In the state, a block parks the call, takes its fee and gives it a ticket. Forks, restarts and state sync then need nothing new.
A locked line is in no queue, so no block looks at it. The price is that the sender's money is reserved, and that each call is written twice.

Measured with the ledger's `blocks` example in four runs on a shared 32-core AMD EPYC, at loads of 75 to 110. Blocks with and without the line were timed in turn:

| Waiting | 4,000 transfers without the line, median ms | With it |
| --- | --- | --- |
| 50,000 | 27.7, 26.7, 35.0, 35.5 | 27.1, 26.3, 34.3, 38.8 |
| 500,000 | 29.8, 33.3, 38.8, 39.9 | 30.5, 33.2, 36.8, 39.1 |

A first version of the benchmark timed the two one after the other, and showed a slowdown of 28 to 37% that vanished once they alternated and had equal accounts.
Parking then took 7 to 14 µs a call, and releasing and running one that reads and writes a key 16 to 27 µs.

Each call copied a path of the line's tree, so both ends of a line are now gathered and written once a block. That helped less than expected: parking still takes 6 to 11 µs.
The profile is flat, led by misses of the processor's cache in tree walks. A line is written in order, but the table that finds a call by sender and nonce, for
cancels and receipts, is written at random.

## Keeping a crowd off the slot

500,000 calls in 10 s raised the ordinary p99 by 15%, against an aim of 5%, which is 105 ms. The slowest 1% are those who just missed a block,
so the p99 moves by about as much as the slower blocks take from their slot to final. **The wrong guess was that waiting itself, or checking
the crowd's signatures, cost something.** Block by block, with three producers on 2 cores each of a shared machine, only parking and release did:

| A block of 4,000 transactions that | Executes, ms | Logs its outcome | Slot to final |
| --- | --- | --- | --- |
| has 500,000 waiting, or none | 11 to 35 | 1 to 9 | 29 to 59 |
| parks 52,000 | 161 to 255; once 490 | 73 to 100 | 313 to 443; once 665 |
| releases 19,600 | 151 to 329 | 10 to 39 | 197 to 405 |
| *now:* parks 11,800 | 58 to 146 | 6 to 45 | 97 to 200 |
| *now:* has released 9,800 ahead of its slot | 17 to 52 | 5 to 44 | 63 to 154 |

**Release** depends on the parent state, but for one thing: a call can read the time, and the leader picks that.

- A node could guess the time, if leaders always stamped the start of their slot. No rule of the ledger would change. But a wrong guess runs the
  calls twice, and guesses go wrong just when the chain is already late, or when a leader wants them to. Not built.
- Or the rule changes: these calls see the earliest time that their block may have. That is a few milliseconds early as a rule, it never
  goes back, and after missed slots it lags for one block. A deadline is judged by when the call was parked, which is exact. This was chosen.

**Parking** depends on which batches the leader names.

- The leader could announce them a second early, for everyone to run ahead. That is a new message and a new way to lie, and the table
  shows that it removes only half: logging, syncing and indexing 52,000 receipts took another 150 ms or so. Not built.
- Or fewer go into a block. This was chosen: an eighth of the block by size. Size and not weight, because a parked call runs nothing,
  and by weight votes would have been parked three times slower than cheap calls. It is the leader's policy, so no format changed.

The p99 now rises by 3.1, 3.1 and 5.0%; [runs-of-the-first-release.md](runs-of-the-first-release.md#waiting-calls) has the runs. In the worst of them a block of the arrival
executed in 86 ms on average, against 63 and 69 in the others. A smaller share would buy more margin, at this price:

| 500,000 calls | Before | Now |
| --- | --- | --- |
| until all are parked | 20 s | 86 s |
| from the unlock until all are final | 50 s | 102 s |
| the same for 50,000 | 4 s | 10 s |

Until it is parked, a call is on one node's disk only, and has no time of arrival on the chain: a vote sent into such a crowd a minute before
its deadline can be late. A chain takes about 6,000 such calls a second for good, and a node that holds 128 MiB of them says to retry.
Authors hold back what two blocks will not take. Otherwise batches would wait in the mesh for the 8 blocks after which they are sent again.

## How fast to release

The first idea was to let released calls use whatever new transactions leave. On a quiet chain that puts tens of thousands into one slot, and its
ordinary transactions wait for them. So release gets half of a block's effort, ahead of the slot, and as a rule no more. There are two exceptions.

Heavy calls are few to a block, and half would take too long over 50,000. So a block that has released fewer than 4,096 goes on after its
transactions. And a busy contract that once has a line would be held to half for ever, since all new calls join the back. So for each call that
joins a moving line, one at the front may run in its place.

Ready lines take turns, and the round goes on where the last block stopped. So a line of 20 is not stuck behind one of 500,000.

## Cancelling with no money

Parking can reserve all that a sender has, and then a cancel that paid first could never be sent. A cancel that ends a call pays afterwards, out of the
refund, and pays what there is. That cannot be repeated for free, because each such cancel ends a call that paid for its own size.

## A place in line

Ticket minus first ticket is wrong as soon as someone in between cancels. Branches of the Merkle graph already count their entries, so the
exact place is the ticket's rank in the tree, in logarithmic time.
