# A payment in one request

The bench only posted, which cost a node 190 µs a payment. A real client read the balance, posted and asked for the status, which cost 530 to 660.
Offered 5,000 such payments a second, a node of 2 cores answered 2,000. A held status changed threads twice, and searched every file of the index for a transaction that was still pending.

These figures are a prototype's, on one producer of 2 cores with 300 ms slots, at 2,000 payments a second, three runs each on a busy machine.

| Requests | Node's µs | Packets | p99, ms |
| --- | --- | --- | --- |
| read, post, status | 531–655 | 10 | 446–703 |
| **read, post until final** | 262–315 | 8 | 327–357 |
| post until final | 183–228 | 4 | 323–340 |

## What was built

A request listens for its ids before it hands them to the replica. The task that already read each new block for held statuses now hands over the receipt, and a transfer's status is made from that alone.
Everything else falls back on the lookup that a status uses: a repeat, a call that waits, a jump over many blocks, a hold that ends. So there is one mechanism for both routes, and a fork or a missed block costs only time.

The prototype kept one promise for each id, so a second request for the same id took the first one's. Here they share a channel.

A first version answered `in_doubt` when a node had taken a transaction and then found itself stale. Two tests of halts showed that to be worse than the old `accepted`: the node knows very well that it has the transaction.
It now answers `pending`, marked as stale, as a status does.

## Why the clients still read the balance

Dropping that read would save a further 80 µs. But once a transaction has left, `cannot_pay` proves nothing: a proxy may have given a copy to another node while the money was there, and that copy is paid when money comes again.

| Option | Why not |
| --- | --- |
| Believe `cannot_pay` on a first try | A client cannot see a proxy's retry. The regression cases of balancers show the payment that follows such a refusal. |
| Skip the read if an earlier one showed enough | Another device may have spent it. The answer is then "unknown" where it was a refusal. |
| Have the node prove that the sender was short throughout the request | It needs recent states, and a bound on how stale the other node was. Whoever has just spent their money still gets "unknown". |

A program that talks to one node directly can skip the read, and gets a definite 422.
