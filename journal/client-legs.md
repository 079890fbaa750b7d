# The client's legs

## The problem

The bench has one client stand for all senders, and gives it four legs: the submission, the final event, and a request for the status. Reading the real clients showed more.

| | Before the submission | After it |
| --- | --- | --- |
| Rust | the parameters, then the account | the node's status, the transaction's, a new stream of events, and the transaction's again after each final block |
| TypeScript | the account and the recipient, together | the transaction's status every 200 ms |
| both, for a member's account | also its keys, with `max_age_ms=0`, which waits for the node's next word of the chain: up to half a second | |

So the bench's figures were better than what a member saw. `scenarios/lossy-sender` was written to time the real clients.

## What each change gained

One producer with 300 ms blocks, a round trip of 60 ms, CUBIC, and 60 senders with a client each. A quiet machine, the optimised dev build, and three runs of 20 s, each with 1,400 to 2,000 transfers.
The least is about 275 ms for the p50 and 425 for the p99: two round trips, the wait for a slot, and a few syncs. Each line adds to the one above. The Rust senders then waited for each answer, and now keep a schedule.

| ms, over the three runs | p50 at 0.5% loss | p99 | p99 at 2% loss | Packets for a transfer |
| --- | --- | --- | --- | --- |
| Rust, before | 490 to 491 | 847 to 883 | 1,560 to 1,614 | 22 |
| the node holds the request for the status | 346 to 354 | 600 to 687 | 781 to 843 | 12 |
| a packet follows the held reply (not kept) | 344 to 353 | 648 to 686 | 822 to 835 | 12 |
| one round trip before the submission | 282 to 294 | 548 to 565 | 693 to 716 | 10 |
| second tries after 30 ms (not kept) | 286 to 293 | 470 to 489 | 572 to 609 | 10 |
| TypeScript, before | 452 to 453 | 744 to 752 | 811 to 1,024 | 11 |
| with the held request, and the packet that follows it | 289 to 309 | 594 to 656 | 721 to 777 | 12 |

The product as it stands, which is the fourth line without the third, was not timed again. The gain for members' accounts was only reasoned, since these senders have plain keys.

## Decisions

**A held request, and no event on a stream.** An event could carry the outcome too. But a stream costs each sender a connection, a gateway may buffer it, and the TypeScript client has none.
A held request gives the whole status, and a node of an earlier release just answers it at once. One task reads each block and wakes only the requests that it names.
Waking them all would have overflowed the lane for reads at 2 s blocks, where over 4,000 wait at a time. That was only reasoned.

**The first look at the funds demands no freshness, and uses the price in the genesis.** It only decides whether to look closely. A sender who passes it wrongly is judged by the node, as with an old balance before.

**No packet follows a held reply.** TCP notices the loss of a last packet only by a time-out, and that of any other in a round trip. The guess was that this would show in the p99. It did not,
probably because the three legs up to the submission lose 1.5% by themselves.

**No second tries yet.** They bring the p99 within about 50 ms of the least. But a client cannot tell a lost packet from a late node, so every member would double their requests, and open a connection,
just when the entry node is busiest. That needs a trial in an overload with a client for each sender, which the bench cannot make. So **a lost packet still costs a time-out.** The code is in `experiments/second-tries`.

**The bench counts as it did.** It still waits for the final event and then asks for a status, as `send_all` does. Against `send` it now counts a round trip too many at the end, and it still leaves out the one before the submission.
