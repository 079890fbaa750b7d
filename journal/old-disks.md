# Old disks: copies give themselves away, and three producers wait to be sure

## The problem

A restarted producer trusted its own disk, and counted itself towards the majority that it heard from. So a producer restored from
a backup, together with producers who had been away, made a second history, with nobody lying. On real nodes, 1 of 3 or 2 of 4
restored replaced a final block, and 1 of 5 undid 23 confirmed ones. The simulator never saw it: it counted every old disk as a
liar, and gave none to a committee of fewer than four.

## Recognising a copy

| Sign | Why it is or is not used |
| --- | --- |
| a mark that `backup` writes | used; certain, but only for that command |
| the vote file's inode and birth time, in every record | used. No copying tool can set a birth time. The inode alone is not enough, since a file system may hand a freed one to the next file |
| the same in a small file of its own | dropped. It would spare the vote file's compaction from knowing its new inode, but `rsync` over an old folder replaces the vote file and leaves such a file alone |
| the change time | dropped. It would catch bytes written in place, but `chown -R` on every home would stop the chain |
| a file outside `data/` that says that the home has started | used for one gap only: a record from before the first start, or in format 1, names no file, so that new homes can be copied and old ones upgraded. Without it, the backup that everyone takes before an upgrade would show no sign |

A copy then recovers by the rule that empty disks already had, with its locks kept. That rule needs no change for several copies:
fewer than a majority always leave enough witnesses.

## Too many copies

The nodes stay up and do not exit. Each learns that a majority is restored only from the others, so the first to exit would leave
the rest saying "connecting", and `--trust-disk` needs the others up to take their blocks.

The first idea for `--trust-disk` was to treat the disk as sound. That fails in the very case that it is for: the one sound producer
shows the trusted ones a vote that they have forgotten, they become *behind* again, and the chain stays stopped. So the option ends
a recovery instead, and a forgotten vote that turns up later only raises the floor. It still needs a majority's replies, so it
cannot split a chain by being left in a unit file.

## Three producers

Two final quorums of 2 in 3 share one producer, so one snapshot is enough. The quorum is in the released genesis and in every
client, so it cannot be raised. A sound pair that restarts cannot be told from a pair with a snapshot, and P4 demands blocks from it.
What can wait is finality.

| Option | Verdict |
| --- | --- |
| a restarted producer casts no finalize vote until it has heard from both others | unsafe. It still helps to confirm a rival block, which is an anchor at 2 of 3, and the other two finalize that. One of them need not know that its own earlier vote made a block final |
| that, and nobody ever finalizes against their hard lock | safe, but two producers can end up locked on two branches, and choosing between them needs new rules for leaders and for dropping locks. Reasoned, not built |
| a flag in the block, or a fourth phase | changes bytes that clients check |
| **an anchor needs the backing of a final quorum that is sure of its past** | built. A confirmed block that is no anchor is a case that the voting rules already had, so nothing else changes |

Backing is one unsigned message beside the confirm vote. It needs no signature, since a thin committee survives no liar anyway.
An unsure producer may still cast finalize votes, because they go only to real anchors.

"Sure" means a whole recovery, with a horizon, and not merely an answer from both others: a forgotten vote may still be on its way.
The model check finds the fork, in 12 steps, when that is weakened. Waiting for rounds to pass the horizon would cost three or four slots after a
power cut, so producers in that state ask for the round past it at once, and finality is back with the second block.

## Conflicting final blocks

The tree noticed only a conflict with a *later* final block. With three of four restored, the fourth's return ended in all four
logging "connecting": the three had become *behind*, and a producer that is behind shows no certificates. Now producers show their
final block on every new link, and an earlier one is compared with the log. The first to notice stays for 3 s, because the other side
may need its blocks to see the conflict, and would otherwise go on alone.

## Two false metrics

`missed_turns_total` counted a producer's own proposals that were passed over, so one too slow to propose missed nothing. It is now
read from the rounds that the chain skips. `voting` meant "may vote", and now means that it is current and has just voted.
