# Waiting for a callee

A call that cannot have its callee yet is undone, and must run later. Five things are wanted:

1. It is never dropped.
2. No later call to its contract passes it.
3. It passes no earlier call to its callee.
4. No stranger can hold either contract up.
5. Nobody gets unpaid runs without end.

Rules 4 kept only the last two.

## One order

At first a call waited only for an upgrade, and a callee was told the present time. Each was right alone. Together they let a relayed call pass a line, and two patches on that made
timely calls late ([F1721](bugs/relayed-call-passes-a-line.md), [F1882](bugs/relay-makes-a-timely-bid-late.md), [F1883](bugs/early-settlement-shuts-out-a-bid.md)).

Now a contract has one order for all its calls, by when a block first held them, and a callee's time is that of the first call in that order.

| Weighed | Outcome |
| --- | --- |
| Let a relayed call pass, but tell it the time of the line's head | Anyone could bid after a deadline, for as long as a line waits |
| Wait until the callee's line is empty | A steady stream of calls would starve it |
| Wait for earlier calls, but hold no place in the callee's order | A flood would make a relayed bid late, which used to run at once |
| Join the back of the callee's line | Two contracts that call each other could wait in a circle |
| **Wait only for earlier calls, and hold a place among the callee's by age** | Built. The place is one more key of a sleeping line, so it cannot outlive the wait |

It had been feared that a stranger could make bids late by filling their token's line. They cannot, since a bid that waits for earlier calls keeps its place and its time, and that wait has the bound of any other.
A line that stops moving, for an upgrade or for its own board, has no such bound. So a moving wait is looked at in every block.

A generated test of floods, relays and upgrades found one mistake in the first build: a call that began to wait moved its callee's time up to its own, past earlier calls.

**Cost.** A call that finds earlier ones at its callee runs twice, and a flood of a token delays the contracts that use it. A relay that was sent before a deadline can choose its input after it, if the callee's line
has waited since before then. A direct sender has nearly the same choice, by cancelling all but one of several waiting calls.

## An upgrade

Where the callee is a stranger's, 2 and 4 exclude each other: the stranger's upgrade need never end. So rules 5 ask who controls the callee.

| Weighed | Outcome |
| --- | --- |
| Always keep the call's place | One call that names a token of its own would stop an exchange for ever |
| Keep it for so many blocks | A migration of 400,000 rows needs hundreds, and a stranger could add that delay all the time |
| Let later calls pass, but hold the contract's time at that of the waiting call | The stranger could keep an auction open for ever |
| Run on the callee's old code | The migration would overwrite its writes |
| Bar a callee's next upgrade until the call has run | The call can wait for a second, endless upgrade, and so bar that one for ever |
| Charge each undone run | Its units would run out, which drops it |
| Keep its place for a callee that is in `reads` or has the same deployer | Built first. [A stranger could freeze the caller](bugs/sleeping-line-locks-out-its-owner.md) |
| **Keep its place only for a callee with the same deployer and the same deciders, of whom one sent the upgrade** | Built |

A call that has stepped aside takes the time of the latest call that passed it. Giving it the present time would be simpler, but would make it late even if only timely calls had passed.
That takes one row for each contract that such a wait has ever concerned, and one lookup for each landing.

Unpaid runs are bounded by time instead of by number. After eight tries a line sleeps for an eighth of what its call has waited, so a million blocks bring about a hundred more, and those make no receipts.
Waking all sleepers whenever an upgrade ends would be prompter, but one transaction could then buy any number of runs.

`crates/ledger/src/world/lines/order.rs` and `crates/ledger/src/engine/scheduler/blocked.rs` have the code.
