# A model of people, and not of rules

**The problem.** The money path had several models, and about 60 wrong payments or answers got past them. Each model copied the code's rules, or
stopped below the commands. So it agreed with the code wherever the code had inferred the wrong thing.

**The choice.** `treasury/intentions_outlast_mishaps` knows only who holds which key, and what each person meant. It types the manual's commands at a real node,
and compares every balance, the register and each subject's latest word after every event.

| To hold a transaction | Cost | Chosen |
| --- | --- | --- |
| cut a follower off, and restart it later | a time-out of 4 s and a restart for each, one at a time | no |
| keep the request in front of the node, and kill the command | none, and a copy can arrive any number of times | yes |

A story has 40 events, holds about 28 transactions, and lets about 57 copies arrive. Three stories at once take 90 s on a loaded machine.

## What it showed

- On 0.5.0, four of six stories with mishaps fail. In two a mistyped id replaces a member, and in two a late upgrade undoes its owner's later word.
- With a planted fault, which gives each try of a withdrawal a new name, it finds the double payment.
- Under rules 6 it found one needless refusal. A `rekey` that races its own first copy asked to be run again, as an order does. The model allowed that until the command was fixed (F2734).

## What failed

- The first failure on 0.5.0 proved nothing. The story used `move` where it meant `correct`, which that release lacks, and was refused. That event is now left out there.
- It demanded that `revoke` succeed. That command ends with an error while another officer's approval stands, though it voids its signer's.
- **It missed four faults that reading found in the same hour** (F2710 to F2713). Two need a joiner with a leaver's id, one a thief, and one a damaged file. A model finds only what its events can say.

It has since got thieves, undone corrections and votes, and with those it finds F2712 and F2731 in the earlier code. It lacks restores, halts, changes of the board, bank runs and pots.
