# Fair shares: bounds that a stranger cannot raise

[docs/internals/ledger.md](../docs/internals/ledger.md#waiting) has the rules. `crates/ledger/tests/ledger/fairness.rs` holds each of them on the ledger,
`crates/cli/tests/nodes/api/strangers.rs` on four real producers, and [the simulator](../docs/internals/simulator.md) under faults.

## The problem

Live computations were safe from starvation, and nothing around them was. With the default genesis and the rules of the first release:

| A stranger | Did |
| --- | --- |
| made new lines just past the cursor that went round by address | kept a withdrawal waiting for 1,000 blocks, at 0.09 coin a block |
| held all 500 places | kept any dividend from starting, at 0.01 coin a block |
| tipped 1 | turned a payout's 54 s into 11.5 hours |
| put a long call at the head of a line while no place was free | stopped every short call behind it |

One burst could also leave a line that never shrank, because a released call counted 16 µs more than a new one.

## Serving lines

| Order | Fails because |
| --- | --- |
| round and round, new lines at the back | a call with k before it waits k rounds, and later lines make the rounds longer |
| oldest first alone | bounded, but once a bystander has been parked its later calls queue behind all of a flood's backlog, which only grows |
| least effort had alone | new lines always have had none, so a stream of them passes for ever |
| highest tip alone | a tip of 1 starves everyone who offers none |

Each gives one thing that the others cannot, so the three share the effort equally, by what each has really spent. That replaced turns measured by
the mean loading of earlier turns: a line that loads a large module has simply had more, and waits longer for its next turn.

A line's place by share includes what its next call may take. Without that, lines that hold one dear call each would all start level with a cheap one.

The cost: a cheap line beside twelve older lines of large modules ran 707 calls a block, where equal turns gave it 1,470.

## Holes that a review found

| Hole | Cure |
| --- | --- |
| A line counted as old as its oldest call. A stranger's own board kept passing one old call, and so held the oldest place for ever | a line is as old as the call that runs next |
| A huge tip on a call of 0 units is never paid. 3,000 of them, for 0.15 coin, kept a call that tipped a coin a unit waiting 12 blocks | a tip counts only if it is sure to be paid for the module's size |
| A removed officer's call at the head of the long lane had no right to the reserved place, and kept the board's payout behind it | while that place is free, the head is tried whoever sent it, and the treasury's guard fails it |
| A line is ranked by its first call. A tip on 2 units won a turn for 2,000 behind it, and a bystander who tipped waited 24 blocks | a turn ends before a call that would not have won it |
| A payout lost its reservation when its sender left the board. Beside a rival who tipped 1 it had done 23,250 of 3 million units after 900 blocks | a computation keeps it, and the new board can stop that computation |

## Equal tips

"Ten untipped jobs after a payout" is cured by ordering equals by age. But then one endless call that offers nothing would hold back every later small one,
and [least left first](scheduling.md) had a median lock of 12 blocks against 1,800. So age decides among equal tips above zero, least left among those that
offer nothing, and a payout that is not reserved tips at least 1.

## A longer first run

250 units is 125 µs, so a payment to 20 people took a lock and a place. A first run now has 2,000, which is also what a capped method may use.

A run that finds no place is discarded. Charging for it at once would make a fee depend on the load. A call that runs later pays for at least as much then,
so only one that is cancelled while it waits is charged for it.

The slowest first run now counts 9 ms, so a block starts about 130 computations that do nothing but compute, where it started 500.

## Reservations end nobody's call

A reservation that was made while all 500 places were held at first got the next free one. But a stranger can top up for ever, and every treasury that is made later, or reserved
after an upgrade, is in that position. It now has a 501st, for which the default budget has room: a group may have 40 members, and has 25. Only where the guaranteed step would not fit does it still wait.

The library's `create` did not reserve, though the command did, so a program's treasury was open to all of the above. Both now do. The bench gives its reservation back, and tips.

## The deployer has no cap

A method with no guard may use only a first run, unless its deployer calls it. So a deployer who sends 2,000 payees at once does lock his own token, and beside a rival who tips, for hours.
We kept that. Contracts written for the first release run their long methods unmarked, and a cap on the deployer would break them when they are built again. He could have written any lock into the
module anyway, and he can end his own with `top-up`, `cancel` or `contract stop`. The same call from any other key fails in its first run, and the token's users see nothing of it.

Giving spare units to whichever computation has calls waiting behind it would shorten such a lock. It would also let anyone pass a payout for the price of one waiting call.
