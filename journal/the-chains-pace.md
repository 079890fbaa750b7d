# The chain's pace

## The problem

With one of four producers down and another on 2.5 Mbit/s, a surge of 10 s stopped the blocks for minutes (F2580). A needed producer with syncs of 1 s made senders wait 20 s (F2581), and one with 2.5 s cost
most slots for nothing (F2312). With full blocks, the admitted waited ten slots (F2582). [network.md](../docs/internals/network.md#the-chains-pace) has the rules that came of this.

## The trace

Release 0.5.0 ran the first script once, with its metrics and sockets read every 10 s. The surge lasts from 20 to 30 s.

| At | Block | Round | Batches held by an author | By the thin producer | Author's outbox | Other signs |
| ---: | ---: | ---: | ---: | ---: | ---: | --- |
| 20 s | 13 | 20 | 0 MB | 0 MB | 14 kB | |
| 30 s | 13 | 33 | 10.0 | 1.3 | 51 kB | the link has died of silence, and is dialled again |
| 50 s | 15 | 57 | 15.6 | 6.1 | 0 | it has died again |
| 70 s | 16 | 72 | 20.8 | 10.2 | 17 kB | 26 connections for batches from one author, with 1 MB unsent |

The outbox stays empty, so flow control never acted. The simulator then showed the rest. Its 24 stories draw a committee, a link and a cause, and 23 of them failed.

1. **The window waited for two thirds of the recipients, rounded down.** Of two, that is the quick one. So authors sent at the offered rate, and admission saw no queue.
2. **Every leader named the whole backlog.** Failures halved a budget of 20 MB at most four times, which left 4 s of that link. A round waits about 0.5 s.
3. **What the voter fetched was dropped with the failed proposal**, and fetched again for the next. In one story it took 350 kB every 8 s for the same ten batches, for 40 s.
4. **Requests were repeated while their replies were queued.** A pipe guessed 4 kB for a batch, asked for ten times what fitted, gave up after 2 s, and learnt nothing from the late reply. One voter took 200 kB for each batch that it gained.
5. **A producer that fell 3 blocks behind stopped being a recipient**, even if finality needed it. The chain then outran it for good.

## The options

| Option | Outcome |
| --- | --- |
| Leaders name only batches that a quorum has acknowledged to them | Not built. It is exact, but acknowledgements go only to authors. It needs a new message, which 0.5.0 would not send |
| Each producer's capacity also covers its link | Not built. A receiver cannot tell a full link from a withheld batch, so a Byzantine leader could lower everyone's figure |
| A round does not time out while batches arrive | Not built. One block would take a minute, and a leader could drip its batches |
| **The window waits for a final quorum, and the backlog stays with its author** | Kept. It needs no new message, and admission already follows the outbox |
| For a slow disk: a voter may finalize a block after preparing its descendants | Not built. It would end all waiting, but changes a rule of safety, and most bounds on kept votes |
| **For a slow disk: every block waits for its parent to be an anchor, by the syncs that producers report** | Kept. No vote changes |
| The same, with one rare and long wait for a disk that is slower still | Built and dropped. With syncs of 4 s it cost 26 s at a time and made nothing final. With 2.5 s in short slots, one wait in three paid |

## What each change gained

The final 24 stories, each run once in virtual time with one change left out. A story fails if blocks stop for 12 s or fill under a third of the slots, or if on 2.5 Mbit/s or more the chain has not recovered 80 s after the cause.

| Left out | Stories that fail |
| --- | ---: |
| nothing | 0 |
| the window waits for a final quorum, and a needed producer stays a recipient | 12 |
| a producer's window shrinks below 256 KiB when flights crawl | 3 |
| authors stop sealing when blocks do not take their batches | 2 |
| requests are not repeated on a full link, and late replies count as measures | 1 |
| fetched batches are kept | 0 |
| failed proposals shrink to one batch | 0 |
| those last two | 0 |
| those two, and the stop to sealing | 4 |

So the last two gain nothing while the rest hold. They stay for a backlog that flow control did not prevent, such as one from an author of 0.5.0. They were not tried against one.

The other two changes are independent of these. Real nodes ran on a machine with a load of 40 to 70 on 32 cores.

| | Before | After |
| --- | --- | --- |
| The thin link, real: slots with a block after the surge | 3 of 30 | 30 of 30, with about 2,300 transfers a second final |
| Syncs of 1 s, simulated: the longest wait; slots with a block | 19.6 s; 30 of 30 | 7.6 s; 21 of 30 |
| Syncs of 2 s | 40.6 s; 24 of 30 | 14.1 s; 11 of 30 |
| Syncs of 1 s in slots of 300 ms | nothing final; 79 of 200 | 7.6 s; 22 of 200 |
| Syncs of 2.5 s in such slots, real before and simulated after: slots with a block | 38% | all |
| Three times what blocks hold, simulated: the longest wait through 4 producers; 16 | 8 slots; 15 | 3; 4 |
| The same through 12 followers | 37 slots | 4 with a rule that was withdrawn |

So waiting for a slow disk buys finality with slots. Senders wait for finality, but a long computation steps less often meanwhile.

## Wrong guesses

- **That counting the needed producer would be enough.** It left 15 of the 24 stories failing.
- **That a flight which is 240 ms late is crawling.** A path that merely got longer then shut the window for good, and a third of a light load was refused. It is 500 ms now.
- **That no batch should be asked for twice.** An author who withheld replies then cost 5 slots of 20. A repeat is now held back only while over 32 KiB are on the way.
- **That a producer without a majority should refuse after a little.** Two cases of cancels, which send 20,000 transfers in a halt, showed that nodes are relied on to take them. They now wait in the outbox.
- **That two blocks between the pools is enough.** Three of seven real runs still had a window of 8.6 to 9.3 s. A refusal shuts a node for a slot, and the node that opened first took all the room. Twice what the last block took bounds that.
- **That a follower can follow the same rule.** Limited to twice what a full block took from it, it kept waits to five slots. But it refused a sender while a backlog was ending, which the seeds' demand for throughput
  caught, at seed 2,000,005 and after a narrower rule at 1,750,045. Halving its limit with each full block failed too. The rule was withdrawn. A follower probably needs its upstream to say that its transactions wait.
- **That a pipe should learn a larger size of item faster than a smaller.** With that, one of five simulated runs at the limit of signature checks had a gap of 1,010 ms, where a test allows under 1,000. It was taken out, and the
  longest became 880. Other small changes moved that gap between 950 and 1,260, so its margin is thin.

## Healthy producers that were called slow

A test of eight halts showed three causes. A running mean remembered the one vote that had waited out the halt, so it is now a median of three. The leader at whose turn the halt began was benched.
And when the slot was shortened, rounds began after two new slots, while no block could be made before the old slot's end, so every leader in turn failed and was benched.

## What is left

- Batches of up to 4 KiB are not acknowledged, so many light authors escape the window. On 500 kbit/s, where votes take a third of the link, some stories keep only 35 to 65% of their slots, and some have nothing final after 110 s.
  Acknowledging them needs a new version of the protocol.
- Each follower still admitted two whole blocks, so with full blocks its senders waited long. [Its upstream now tells it](request-queues.md#followers).
- A needed producer that is behind gives half of its link to new batches, so it takes twice as long to catch up as it could.
- A needed disk that is too slow to wait for leaves nothing final.
- Only a node whose own transactions are held up names a thin link. It also says `link` of a producer that is slow to check signatures, unless that one reports a starved processor.
