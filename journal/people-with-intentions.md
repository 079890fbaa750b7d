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

It has since got thieves, undone corrections and votes, and with those it finds F2712 and F2731 in the earlier code.

## A bank, restores and an upgrade

`treasury/dues_outlast_restores` gives the same people a bank, which parses the real pain.001 and NACHA files, pays each as often as it gets it, and returns rows and whole files.
A payout's steps are separate events, so a backup, a restore or a change of details can come between any two. Half of the stories begin under 0.5.0, and a restore can undo their move to rules 6.

After a restore the model forgets what touched only the chain, and the office follows the manual for the rest. The other choice was to repeat every intention. That cannot be done
in order, since no dividend is paid until the lost payouts are put back. A lost payment's late copy is let through only if the office repeats that payment, because [anyone may send one again](../docs/internals/timelines.md).

It found no wrong payment, and [one dead end](bugs/put-back-refused-after-ids-pass-on.md). Its other early failures were its own, such as naming a member by an id that two had had.
To show its checks firing, a script stood in for the binary, and changed one command's work:

| Planted | The model said |
| --- | --- |
| a dividend does not look at the notes of lost payouts | a payout that the bank may have paid can be paid again |
| a file comes twice, under two names | members have more than their due |
| a file is left out | members lack their due |
| a payout's file, or a run's, has another IBAN | it pays what nobody meant; cash-outs have paid other accounts |
| a file differs each time | a file has other bytes than it had |
| the counts of changed accounts are not checked | a thief's account was not noticed |
| a pot, or the totals, are misstated | each names the difference |
| a run that is put back names no lost request | those are not its lost requests |

It lacks halts and changes of the board. Its officers share one folder of records, and it takes no backup in the middle of a command.
