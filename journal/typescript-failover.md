# Several nodes in the TypeScript client

The client knew one URL and one time-out of 60 s, so it waited a minute on a paused node and for ever
on one that was cut off. It took any JSON with a `code` for a refusal, so a gateway's 504 became
`Refused` for a payment that had landed. The alternatives below were weighed on paper.

## Noticing silence

| Option | Why not |
| --- | --- |
| A stream with a beat, as in Rust | A browser has six connections to a host, and each tab would keep one. In Node.js an open stream keeps a script from exiting, so the client would need a `close` that released programs do not call. |
| A short time-out on each request | A simulation may take many seconds, and a phone's round trip a whole one. Both would never succeed. |
| Ask the next node too after 0.5 s | Every long simulation would run on every node. |
| **While a request is out, check the node's health** | Chosen. An idle client sends nothing, and requests that wait together share one check. |

A failed check never ends the first attempt. It only starts a second, and the first answer counts. So
a wrong suspicion costs one request, which is why the limit can be as short as 0.75 s.

A node that is cut off answers at once, and calls itself stale only after three slots. Its replies
carry their age, so the client looks for a fresher node from 1.25 s on.

With 40 payments spread around the fault, at 2 s blocks over loopback, the longest wait in five trials was
2.11 s with the node killed, 2.83 s with it paused and 3.49 s with it cut off, against 2.10 s with no fault.
Each is about one slot plus the time to notice. The machine's load average was 39 on 32 cores.

## When it may say `Refused`

The client counts the attempts that no node clearly turned away, and remembers which transactions a
node may hold, because the remedy for an unknown outcome is to call `send` again. Reading the node's
code for other ways to be refused after landing found three:

- `history_unavailable` means that the nonce is used, perhaps by this very transaction.
- `busy` is also what a node says while it indexes the block that may hold it.
- `nonce_used` rests on a confirmed block. With a copy abroad, the client waits until that is final.

A reply is a refusal only if its code and its status are a pair that nodes use. A header would be a
simpler test, but some gateways drop headers that they do not know.

## Stranded transfers

Each transfer now costs a lookup of its recipient. Half of all contract addresses are valid keys, so
the address alone cannot tell. The price is a round trip, and that no transfer is sent while no node
is current. A first version remembered a transaction as sent when that lookup failed, so a second
`send` skipped the check; a test now covers it.
