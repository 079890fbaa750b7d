# One door for members

With a member's number and no key, anyone could read their balance, purchases and votes from any node, and any follower could copy every block. US credit unions must keep such records confidential.
Separately, members' connections cost a producer far more than their payments did, and one client could take all of a node's API.

## Where to filter

| Option | Verdict |
| --- | --- |
| Passwords and roles in the node | Each of over 40 routes becomes a place to leak, and a new one is open until someone closes it. Connections still end at the node. |
| Encrypt the ledger | It would hide data from other operators too, but needs another ledger. |
| A proxy that forwards allowed routes | A new field, parameter or error message of the node's passes unseen. |
| **A gateway that builds each request and reply from one table** | Chosen. A new kind of transaction does not compile, and a new route or method fails a test, until it is judged. |

`peers.admit` closes the other way in. It is checked where a link is adopted, which both sides of a dial pass through, and again each second for producers that have lost their seats.

## What leaked besides the obvious

Each of these was found by asking what else differs between two chains, before the test that compares two chains was written.

| Channel | Answer |
| --- | --- |
| A balance's proof holds 16 to 18 neighbours' balances | No proofs. |
| The genesis lists its allocations | They are left out. Both clients had worked out the chain's id from the genesis, and now take it from the reply. |
| An id is a hash of guessable terms, so "known" confirms a guessed payment | Another's transaction looks unknown. A submission that another key signed is checked against the account's keys first. |
| A held status of another's pending transaction takes longer than an unknown one | The gateway asks without a hold first. |
| A dropped key could search for the balance through `cannot_pay` | The key is checked before any refusal is told. |
| A retired address leads to its member's new one, in statements and votes | Those views first ask whether the address is retired. |
| Cancelling another's cash-out fails in words that give its stage | The number must be among the member's own. |

## What a payment costs

Checking the key on every request would add a read to each payment, and the read would cost a node more than the payment. But a node checks a transaction's key anyway. So an admitted pass is remembered, and a payment that succeeds needs no read.

Payments are gathered for 4 ms into one held list. A list is answered when all of it is final, so one transaction that stays pending holds up the others in its list, for at most 5 s.
Following blocks at the gateway, as the prototype did, avoids that, but an outcome lacks the payer and the refund, so it cannot give the status that a node would. Calls go in lists of their own.
A node that is older than the gateway refuses a whole list for one form that it cannot read, which let one member get others' payments refused. Such a list is now halved until only that request is left.

Measured with `examples/crowd.rs`: 12,000 members, each on a connection of their own with a pass already admitted, for 14 s, with every reply checked. The gateway and a lone producer had 2 cores each on a crowded machine, in the test profile's build.

| Offered each second | Final | Median | p99 | Gateway, each payment | Node, each payment |
| --- | --- | --- | --- | --- | --- |
| 15,000 (three runs) | all | 230 to 331 ms | 374 to 645 ms | 53 to 54 µs | 32 to 36 µs |
| 25,000 (one run) | all | | 997 ms | 50 µs | 31 µs |

The prototype, which checked no passes, carried 20,000 on 0.6 cores, or 30 µs each. With the machine twice as crowded, p99 was 837 and 1,881 ms, and two runs never began:
each first sign-in of a member with a plain key costs a view, and 12,000 of those took over 30 s.

## Limits by key, not by account or address

Members behind one carrier share an address, so a limit by address would lock them out together. A limit by account would let a thief with one key use it up, just when the member needs to object. So a pass counts by its key,
and only requests without one, and passes that fail, count by address. The counts are in tables of a fixed size under a secret hash, so no flood of new parties can grow them or evict anyone.

A rate alone was not enough. A read that demands a future block stays at the node for a second, so one key's burst could fill the lane for reads. Each party now also has only 16 reads under way.
