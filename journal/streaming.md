# Running a block before its proposal

## The problem

A block's transactions were run only after its proposal, and every sender waited for that. In the large day's surge it took 470 to 670 ms on one producer, and [1,032 ms on 60 slow ones](large-day-on-rules-6.md#the-tables).
Yet nearly all of its batches had lain at every node for most of the slot. Only their order was unknown.

## The decision

The next leader names its batches in up to four *parts*, and every node runs them at once. [The manual](../docs/internals/consensus.md#parts) has the behaviour.
A part is 8 bytes for each batch, and goes only from the leader, so each producer gets four more messages in a slot. A streamed block has its slot's first millisecond as its time, and its extensions are fixed with the first part.

The hard part is that a transaction's result can depend on later ones.

| Dependence | What is done |
| --- | --- |
| A cancel runs before its target | The whole block's order must begin with the order that was run. |
| Calls get the effort that all the handling leaves, and dear ones leave room for cheap ones behind them | The parts run every call, and note what it took. At the end the block's own test is replayed on those notes. If it would have parked one, the block is run again. |
| Which of two new accounts is the namesake depends on their being written together | Any write of a namesake, or of a new member's account whose name a stranger has ([F3080](bugs/parts-give-a-stranger-a-guardians-name.md)), has the block run again. |

| Option | Verdict |
| --- | --- |
| **Hints, checked at the end** | Chosen. No rule, vote or format changes. |
| Make the cuts a part of the block | Not built. It could not differ from a replay, but it changes the block's format, and a late cancel would lose to its target. |
| Have the leader announce a bound on the weight, as the prototype did | Not built. The replayed test is exact, and needs no guess. |
| Keep the state after each part, and go back to the last that was right | Not built. Each kept state makes the next part copy what it changes. |
| Shorter slots instead | Measured below. On one machine the two gains add up, and on 60 short slots lose. |

A leader names at most three quarters of the capacity, and gives no kind of batch more than its share. So a quarter stays open for late authors and reserved calls, and a full block still runs that quarter after its proposal.

## The figures

These are `scenarios/quick`, with one test build and the same with its cuts at the slot's end. Every answer was checked, and none was wrong.
**They are single runs, made in turn on a machine with a load of 20 to 65.** The second figures, and `day` with parts in short slots, are from an earlier build. Execution is the mean for a block in the surge.

| Trial | Slot | p99; worst 10 s without parts, ms | With parts | Execution after the proposal, ms | All execution, ms |
| --- | --- | --- | --- | --- | --- |
| `day` | 2 s | 2,410; 2,541 | **2,131; 2,400**, and 2,128; 2,307 | 290 to 55 | 290 to 340 |
| `voters` | 2 s | 2,769; 2,927 | **2,213; 2,272**, and 2,166; 2,211 | 400 to 52 | 400 to 440 |
| `day` | 500 ms | 618; 638 | 575; 622 | 66 to 17 | 66 to 91 |
| `voters` | 500 ms | 671; 685 | 621; 633 | 64 to 5 | 64 to 100 |

So parts cost 10 to 55% more execution, and the most in short slots. Here short slots alone gain far more, but they cost four times the votes.
In `day`, two blocks of the surge's thirty were run again, and they made its worst 10 s. A cancel that ended a computation was then still a cause of that. It no longer is, which was not timed.

In the simulator, 60 producers on ordinary links had 20,000 transfers a second, with blocks that took 600 ms to run. A block was final 210 ms after its slot began, and not 800. The p99 fell from 2,850 to 2,260 ms.
Cuts at 60, 75, 89 and 97% of the slot gave the same as those at 55, 70, 85 and 95.

On 60 real machines, nearly every block of the steady surge was streamed. Parts took 540 to 790 ms, and **176 to 224 ms were left after the proposal, which misses the required 100**. Those threads waited longer for a core than they ran.
When a block and its successor's steps took most of a slot, no time was left for parts, and streaming stopped for about six blocks until capacity had fallen.

The same machines with slots of 500 ms had a p99 of 105 s, against 15 s with slots of 2 s. A round of the surge took about 750 ms, so capacity was cut and senders were refused. Shorter slots are only a parameter, so there is no code of theirs to keep.

### At the peak rate

`quick peak` offers one producer more transfers than it can check. These are single runs under a load of 25 to 110, and only neighbouring rows with one letter compare.

| | Parts | Final a second | p99, s |
| --- | --- | --- | --- |
| a | none | 127,000 | 4.7 |
| a | each writes and hashes the trees | 92,000 | 15.6 |
| b | none | 99,500 | 7.1 |
| b | **none is hashed beyond a block's first 50,000 transactions** | 99,100 | 9.3 |
| b | the same, and signature checks leave a core to each part | 80,900 | 10.2 |

A part of 100,000 transfers among 400,000 accounts changes nearly every bucket, so each part paid for a whole commit. Such a block is now applied ahead, and written once.

## What went wrong

The first version took a block's extensions from its parts, but its steps from the number that the leader would have named at the proposal. An extension changes the step that it goes on with.
So a leader that was late during a dividend proposed an invalid block, and lost its round. The trial on 60 machines met that once. No test had both a long step and a heavy block, and now one has.

## The checks

A property test splits random blocks of transfers, calls, repeats, cancels and namesakes. The parts must give the whole's root and receipts or nothing, and must give them if there is effort to spare and no cancel or namesake.
Once, every block of the ledger's 342 tests was also run in up to seven parts. Of those with several transactions, over 73,000 gave the same, about 550 gave nothing, and none differed.
Each of the three checks was removed, and its test then failed.
480 simulator seeds passed with every block streamed, however light. Directed stories have false parts, a leader that dies after its parts, and a part from another producer.

A stranger can still have every block run twice, by cancelling its own transaction or paying a namesake. The wait is then what it was without parts. The parts' time does not count against capacity then.
