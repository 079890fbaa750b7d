# Running a payment's command again

A `transfer` that timed out said "unknown", and running it again paid twice. The docs said so, which
helped no script. Two like transfers are also a legitimate wish, so the command alone cannot say which is meant.

| Option | Why not, or for what |
| --- | --- |
| Derive the nonce from the recipient, the amount and the day | A second like payment on purpose is silently lost. |
| Ask the node for a like pending transfer | The node that holds it is the one that is down. |
| Give every transfer an expiry, and refuse until then | It still needs a record, and it fails payments in any halt. |
| **A name, from which the nonce comes** (`--id`) | It holds across machines, with no state but the chain's. |
| **A note on the sender's machine** | The default, since it needs nothing of the user. |

The note is written and synced before the transaction leaves, and its command holds a lock on it. At first a held
lock simply meant a parallel run, since eight like transfers started together were eight payments in the
released version. But a command that hangs in another terminal holds its lock too, and a trial paid
twice that way. Now the second command gives the first three slots from its start. If that ends in time
both pay, and otherwise the second refuses. The same trial paid twice when standard output was a full
disk, so the note goes only after the result is printed.
`--wait none` sets its note aside once a node has the transfer: its user was told so, but not how it ended.

What a rerun does when the earlier payment turns out to have landed was the hard choice. Paying again is
the fault itself. Failing and removing the note makes `until marrowgate transfer …` pay twice on its next
turn. So it reports the earlier payment, succeeds, and removes the note. The price: someone who never
looked at a timed-out payment and means a second like one gets only a line saying to run it again.

The note lives in the user's state folder and not beside the key, because keys are often mounted
read-only, or copied for each run. Beside the key is the second choice, for a service with no home.

A name's nonce has 52 bits of its hash. A key with a million names has one chance in 9,000 of one
collision, which is a refusal unless recipient and amount are equal too. A name whose attempt failed or was
cancelled for good moves on to the next nonce of its series, so it is never stuck.

`cancel` signs with a fresh nonce and names the other. Using the target's own nonce would be one word
cheaper, but would do nothing to a call that a block had already parked.

Since then the commands have stopped guessing whether a like payment is a rerun: see [payment-names.md](payment-names.md).
