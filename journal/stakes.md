# Stakes: what a stranger cannot multiply

## The problem

A block's spare units went to the highest tip. So a stranger who paid 0.2 coins a minute could leave an unreserved payout with only its guaranteed steps: 240,000 blocks where it needs 300 ([F33](bugs/cheap-to-outbid.md)).
A reservation prevents that, but only the steward can make one, and a chain has eight. Rules 7 also make a payout wait for a running call of the register, so that call needs the same protection.

## The options

Only the last was built. The others fail on paper, for one reason: a stranger can have 499 calls that look like the payout, and pays only for the units that they use.

| A part of the spare units goes | A stranger then |
| --- | --- |
| to all calls by turns | gets 499 parts of 500 |
| to the oldest call | keeps an older one alive with top-ups |
| to the least prepaid work | sends a stream of smaller calls |
| to the call that would have ended first alone | cannot pass it later, but delays it by its own length with each call that was there before |
| in proportion to the tips | matches the tip, and the treasury must pay its own on all 3 million units |
| to the project's own treasury modules | deploys treasuries, and every other contract is second class |
| **to the call with the most coins behind it** | must lock up more coins than the treasury holds, in one contract, for as long as the attack lasts |

Coins in a locked contract are the one thing here that cannot be had twice. Splitting them among many calls only lowers each stake.

## The details

- **Every second block.** The highest tip keeps the other half, so a poor contract still has a remedy. A reserved call keeps all, so its bound stands.
- **The register and the ballots hold no coins.** The board lies in the register, and the fund only reads it there. So the state lists, for each board, up to four contracts of the same deployer that share it, and a board's call has the stake of the richest. The move to rules 7 fills those lists.
- **A call that the board waits for**, such as a registrar's batch, has the board's stake. On a reserved contract it goes after the reserved calls and not among them, or a stranger's call there could pass another treasury's payout.
- **Equal stakes go by the prepaid work that is left**, as calls without a tip do.

## What it gains and costs

These are blocks, so they do not depend on a machine. The call has 100,000 units.

| | Rules 6 | Rules 7 |
| --- | --- | --- |
| A board's call to any of its three contracts, among 20 poorer rivals that tip or are smaller | over 60 | at most 23 |
| The highest tip, beside a call of a richer contract | 10 | about 20 |
| The highest tip, in the richest contract, as on dividend day | as it was | the same |

So a tip now buys half of the spare units where it bought all, unless its contract is also the richest. One test gave its tipping call an empty contract, and took 107 blocks where it expected 53. That contract now holds one base unit.

## What is left

- A stranger who is richer than a treasury, or a treasury that holds only tokens, is where it was. So is one who finds a rich contract that lets anyone make long calls.
- A stranger who holds all 500 places keeps an unreserved payout from starting, though then nothing is locked.

No rule that treats all senders alike can close these: whatever a treasury does, a richer stranger can do too. That needs someone who knows which is which, and a reservation is just that.
