# F8: the bench found wrong balances

**Found by** the project's own records. See [hardening.md](../hardening.md) and [rate-among-sixty.md](../rate-among-sixty.md).

**How it showed.** Three bench runs found wrong balances, and each was blamed on the bench. In two the chain held transfers that had
been given up as refused.

**What was done.** The bench keeps the id of each transaction that it gives up, and a block that holds one is a violation of its own
(`a_block_that_holds_a_refused_transaction_is_a_violation` in `crates/bench/src/record.rs`). It also lost two excuses: it retried
`cannot_pay` 200 times, and let computations that start park ordinary calls. With 499 starting at 200 ms and at 50 ms slots, none was parked.

Four producers with `ordinary_units=900000` were then offered 40,000 transfers a second for 30 s, with no retries and no faults:

| Nodes | Final | Refused | Refused and paid | Wrong balances |
| --- | ---: | ---: | ---: | ---: |
| 96606b1, which has F69 | 392,286 | 807,214 | 0 | 0 |
| with F69 fixed | 390,816 | 808,134 | 0 | 0 |

Overload alone does not bring it about. A pause does. Four producers with `ordinary_units=300000` were offered 10,000 transfers a second for 40 s, of which they took a third,
with no retries. One at a time was paused for 1.5 to 6 s, every 2 s. One run each:

| The bench of | The nodes of | Pauses | Violations |
| --- | --- | --- | ---: |
| 7e425a6 | 7e425a6 | no | 0 |
| 7e425a6 | 7e425a6 | yes | **643** |
| 7e425a6 | this release, with F69 fixed | yes | **2,587** |
| 96606b1 | 7e425a6 | yes | 0 |
| this release | 96606b1, which has F69 | no; yes | 0; 0 |
| this release | this release | no; yes | 0; 0 |

**Was F69 the cause?** No: the wrong balances follow the bench, and not the nodes. A paused node takes a request after its sender has moved on. The next node is full and refuses it,
and the old bench struck it off its book, though the first still held it. The bench has since sent again whatever a node that it left may hold, and 1eb81e7 closed the last gap in that, where a client
leaves a node and comes back. F69 needs a list in which some transaction is refused for good, or 128 MiB of unread replies, and the bench reads every reply.

**The third run**, in [hardening.md](../hardening.md), was put down to a race in the bench's closing check, which 2d5780c closed: a block was in the book before its height was published.
That order was put back in a patched bench, with and without a pause of 300 ms between the two steps. Four producers and eight followers took 8,000 transfers a second for 4 s, on a machine with twice as much load as cores:

| The bench | Runs | With wrong balances |
| --- | ---: | ---: |
| old order | 16 | 0 |
| old order, with the pause | 16 | **1**, with 1,551 |
| present order, with the pause | 16 | 0 |

In that run the check took the book to be at height 7, and senders held more at that height than the book said, as they would if the book were a block further. So the race can give these signs.
It printed 7 for both heights, since the book's is the very number that is late: equal heights do not rule the race out. A lone producer with a follower 150 or 450 ms behind it gave no wrong balance in 21 runs with the pause,
and why not was not found.

**What is left.** The first runs' records are gone, so this shows causes that give the same signs, and not that they were theirs. The race was seen once, and only when widened.

**A second reading**, model-run and of the code alone, adds this. F69 was not the cause in these runs, but none of them tests the narrower gap on which the run among sixty is blamed. And the race gives equal heights only with a stall as long as the one that was added.
