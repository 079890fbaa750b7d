# One rule for words that come late

## The problem

A node can hold an approval for any time, and an upgrade can wait in line. Meanwhile its sender may have thought again. Each fault of this kind had got a patch of its own:

| Patch | What it missed |
| --- | --- |
| A list of a contract's last 32 codes, to see whether one had gone and come back | It was asked only on arrival, and only of upgrades (F2101, F2102) |
| An upgrade in line was dated by the block that held it | A withdrawal in that block, or an approval signed just after it, was not later (F2103, F1863) |
| A motion's first approval was asked whether it was late | The last one was not (F2100) |
| An invitation was asked the same, for the ends of its ranges, and batches were ordered by height | The middle of a range, and two in one block (F1925) |

## What was chosen

Every word has the date that its expiry gives it, and keeps that date wherever it waits.

- A contract notes when an upgrade last landed or was stopped. No word from before then counts. That one time replaces the list of codes.
- A replacement of keys lapses once a later one is carried out, whatever approvals it has.
- Invitations are ranked by date, and then by key. A late one is no longer refused: it works for those members whom no later one covers.

## What it costs

An approval with no date fails once its contract has had an upgrade. A dated upgrade cannot be queued behind another of the same contract, although one with no date still can.

## What was rejected

Ending every replacement that was signed before another was *carried out* is simpler still. But if a mistake and its correction arrive in that order, the correction would fail.

An earlier try at F1863 moved the block's time back by a millisecond. It was never tested, and would have missed a withdrawal in the same block.
