# Waiting for a callee

A call that cannot have its callee yet is undone, and must run later. Five things are wanted:

1. It is never dropped.
2. No later call to its contract passes it.
3. It passes no earlier call to its callee.
4. No stranger can hold either contract up.
5. Nobody gets unpaid runs without end.

Rules 4 kept only the last two. Rules 5 keep the first too, and the second unless a stranger's contract is upgraded. The third is [open](bugs/relayed-call-passes-a-line.md).

## A busy callee

A relayed call waits only for an upgrade. It passes its callee's line, and the callee is told the time of that line's first call, or the call's own if that is later.

| Weighed | Outcome |
| --- | --- |
| Pass, and tell the present time | Built first. A settlement shut out timely bids ([F1721](bugs/relayed-call-passes-a-line.md), [F1883](bugs/early-settlement-shuts-out-a-bid.md)) |
| Wait until the callee's line is empty | A steady stream of calls would starve it |
| Join the back of the callee's line | Two contracts that call each other could wait in a circle |
| Wait only for earlier calls, and hold a place among the callee's by age | Built second, and undone. See below |
| The same, and tell the callee when the outermost call was held | A relay could wait behind a lock of its own, and choose its bid at any time after the deadline |
| Pass, and tell the time of the line's first call | Built third. Late bids counted during [a flood](bugs/late-relayed-bid-counts.md), or [a token's upgrade](bugs/sleeping-auction-takes-late-bids.md) |
| **The same, but never a time before the call was held** | Built |

The second design gave each contract one order for direct and relayed calls. A test of it found seven faults, some of which took only a flood of an unlocked contract:

- A waiting call held a place at one callee. It had none at [the contracts on its way](bugs/busy-token-makes-a-relayed-bid-late.md), and [the calls behind it](bugs/second-relayed-bid-is-late.md) had none at all. To mend that, the ledger would have to know whom a call will call before it has run.
- Unpaid runs must be bounded, so a wait could be used up, by [officers](bugs/officers-calls-make-a-bid-late.md) or by [strangers](bugs/strangers-cancels-make-a-bid-late.md).
- A line slept for a stranger's contract if that seemed to move. It could [stand still](bugs/unwoken-waiter-freezes-an-exchange.md), or [crawl](bugs/many-waiters-crawl.md).
- [A board's call moved the callee's time](bugs/officers-call-moves-a-callees-time.md).

Its generated test had checked only that direct calls were not late, and had no boards.

A call that has stepped aside into a callee's line may be of any age, and must not take the callee's time back. So from then on the callee has a clock: one row, with the time that it has reached.
The time of its latest landing would not do, since a board's call lands ahead of earlier ones.

### What can hold together

An author would like three things: a timely call is never told a late time, a late call is never told a timely one, and no call that is told a late time passes a timely one.

Take a late relayed call that finds timely calls in its callee's line. The ledger cannot know whether it is a bid, a settlement or a token's transfer. It has four choices:

- Tell it a late time, and a settlement passes timely bids.
- Tell it a timely one, and a late bid counts.
- Have it wait, or fail it. Then a flood of a token holds up or fails the timely bids of every auction that uses it.

Rules 4 chose the first, and so do rules 5. Contracts written for rules 4 rely on it, and a settlement can protect itself by refusing callers that are contracts.

The first two wishes also collide for a call that was held in time, waited for its own contract, and only then chose what to ask. Rules 4 call it timely, so [anyone can bid at any time](bugs/callee-is-told-a-late-call-was-in-time.md).
Rules 5 call it late unless its callee's line is as old, which an honest relay that has waited pays for. That is where rules 5 tell a later time than rules 4, beside a call that has stepped aside.

### A callee of the same deployer

A call that waits in a trusted contract has no place in its callee's line, so later calls to the callee can pass it. Then it must be told either a late time, or one that goes back.

| Weighed | Outcome |
| --- | --- |
| The time of the callee's line, as for a stranger | Built first. [The callee's own upgrade made a bid late](bugs/own-wallets-bid-is-late.md) |
| The time of the latest call that passed it, if it was held before the callee's upgrade ended | Built second, and deleted. It missed [other upgrades](bugs/tokens-upgrade-makes-a-routed-bid-late.md) and [the first call to sleep](bugs/first-sleeper-loses-its-time.md), and still let the time go back |
| The same, with the latest time kept for every callable contract from its start | Not tried. Each landing would write a row, and [a late call would still make timely bids late](bugs/late-call-passes-own-wallets-bid.md) |
| **Its own time, as under rules 4** | Built. It needs no row. [The callee's time can go back](bugs/own-wallets-bid-follows-the-settlement.md) |

A call that has stepped aside is left out, since a stranger may have chosen when it goes on.

The generated test judges each time by what was sent and what had landed, with and without boards.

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
Until then the end of the upgrade wakes it. If that always did, one transaction could buy any number of runs.

`crates/ledger/src/world/lines/order.rs` and `crates/ledger/src/engine/scheduler/blocked.rs` have the code.

An independent, model-run reading found that a call is passed during a stranger's upgrade only because a callable contract may be locked without bound. Making its migration fit one run would end that, and has not been tried.
