# Trials of upgrades and recovery

Do the upgrade notes and the runbook work for someone who wrote neither, nor the code? These model-run trials used real nodes, on a machine with about ten times more work than cores.

## Upgrades

[One case](../tests/regression/cases/upgrade/every_release_reaches_rules_7.py) takes a chain of each release to rules 6. It has four producers and a follower, a dividend to 7,902 members that runs through every step,
a withdrawal behind it, a pending payment and a ballot. From 0.3.0 a vote waits, and from 0.4.0 there are invitations, a paid list, a cash-out and an exported run. Each node is killed eight times in its first starts, when its files change,
and all are killed after each step and as each move is decided.

All five chains kept every old block and receipt, paid each member exactly, and passed `audit`. Each old backup then gave a restarted chain that finished the dividend.
Those chains had under 100 old blocks. So a second chain of each release had 700, with producers that keep 100 from 0.2.0 on, and took the same kills. Its archive kept every block and receipt, and `audit` and a producer's full backup passed.

## The runbook

Five producers replaced both founders, under 100 transfers a second. One chain began on rules 6, and one under 0.5.0 and was upgraded. Each then had, in turn:

1. a power cut, another after which only three came back, and two lost disks, none of which needed an operator;
2. three machines rolled back, a producer that started too early and voided its card, and a `join` that was killed six times;
3. the loss of every disk in mid-dividend, while two archives with later blocks were out of reach. One of those ran on, on the lost branch, to the end;
4. one lost key, then two of the remaining four, another power cut, and a new node.

| Chain | Heights seen final | Lost, all declared and read back from `before-…` | Payments seen final | Of those, in lost blocks | Otherwise wrong |
| --- | --- | --- | --- | --- | --- |
| began on rules 6 | 207 | 25 | 140 | 18 | 0 |
| began under 0.5.0 | 229 | 26 | 166 | 17 | 0 |

A third chain was restarted, lost a removal of a producer with all its disks, was restarted again, and then went back to the lost branch. All 132 blocks of that came back.

## Stumbles

| Stumble | Repair |
| --- | --- |
| `status` waited a minute and failed just after the chain had stopped | [F3141](bugs/status-hangs-as-the-chain-stops.md) |
| "Go back to later blocks" stopped every restored node with status 78 if the chain had been restarted before | The runbook says to join the earlier restart again, and to keep every restart's file |
| Step 1 waited for heights that never agree, where a producer waits for proof | The runbook says to go on, and to keep that producer's `data` |
| `backup verify` refuses a backup from before 0.4.0 without `--partial` | The upgrade notes say so |
| The case of F2350 no longer reached its trigger, since its emptied follower lacked the committee's hash | It gives that hash |

## The wait that stays

[F3140](bugs/upgraded-sleeper-waits.md) is one of the stops that timelines were meant to end. They end it only on a chain that began on rules 6 or has been restarted. Three ways to end it elsewhere were considered, and none was built:

| Way | Why not |
| --- | --- |
| Sync without proof after 20 s, as 0.5.0 did | A producer with a new disk has no `gone-back`, so it can take a lost branch's state and set final blocks aside |
| The same, if a majority of its own committee offers the state | Two of five that were never restored make that majority with it |
| The same, if both its block and the state are under rules 6 | Operators who undo a move by an old backup and 0.5.0 leave a lost branch under rules 6 |

Each trades a wait that a lossless restart ends for a rare loss.

## Wrong guesses

- **"0.2.0's upgrade has changed a balance."** The case's members had the addresses that its own load pays.
- **"A void link of 0.4.0 works."** Inviting a member again voided nothing under rules 4, as the upgrade notes say. A link that `void` has stopped stays void.
- **"The blocks in `before-…` cannot be read."** The reading home must first join their timeline, as `restore` says, and then takes a few seconds to answer.
