# A model of the treasury

## The problem

The first release's faults lay between features: a move during a ballot, an import while a dividend
waited, an approval after a cancel. Each feature had tests, and their meetings had none.

## Design

`crates/treasury/tests/model` tells seeded stories of 80 steps on the real ledger. A model written from
docs/reference/treasury.md judges each call when it begins, and keeps its effect when it ends. It learns from the
ledger only that order and the fees, so it does not depend on the scheduler.

| Question | Chosen, and why |
| --- | --- |
| How do calls come to wait? | 900 members who never change, and blocks of 600 units. At 250 a chunk of an import no longer fitted a first run |
| `proptest` or seeds? | Seeds. A step depends on the model's state, so a shrunk list of steps is another story. A failure prints the shortest story that failed |
| Uniform steps? | No: each story drops three in ten kinds of step. One step is scripted, a vote behind a tally and then a move, since chance took 893 stories to line that up, and now takes 66 |
| How are the released contracts kept from being upgraded? | An empty custom section gives them another hash |

Within 170 stories the released contracts break ten of the model's rules, and a test demands each.

## What it found in the new contracts

- An approval without a basis that waited across a change of officers did not lapse: 19 of 300 stories.
- A stale record of a leaver made an import refuse a sheet that was right: 4 of 300.
- After an upgrade, an address that the first release had retired, traded or moved onto could pass for a
  corrected id, and vote with another member's shares: 3 of 1,000.

## What it leaves out

Halts, abandoned imports, an overdrawn fund, and votes while the register is half loaded. Before an
upgrade it also leaves out what the first release kept no record of: a reused or corrected id, and an
approval that should already have lapsed.

It knows the documented cases in which something that the first release left lapses for doubt. Without them 3 of 1,500 upgrade stories failed.
Running all 1,500 then found two more things. A leaver of the first release was forgotten if that release had moved
another member onto their address: fixed. And a vote that waited across the upgrade failed if the old code had moved its member
meanwhile. That recorded no time, so the vote cannot be told from one by a key that was stolen and already retired. It stays refused, and the stories leave it out.
