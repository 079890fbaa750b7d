# Evidence travels, and not the question

[The first design](finding-followers.md) sent a question out from the restored producers, and waited for answers to come back. Each node on the way had to be running, of the right kind and
quick enough, all during one short wait. F1630, F1632, F1634 and F1635 were four ways to miss that.

Now a final certificate spreads by itself through a halted network, whether or not anyone is asking, and every node saves it. A restored producer has one rule: it does not go on while it has such an offer.
The question still goes out, but only so that the blocks can be fetched.

## Told is not held

At first a restored producer also gave an offer to consensus, and passed on any handover that it had believed. Consensus spreads and saves what it knows, so a sound producer could end up with a block that nobody had, and `--ignore-followers` could not undo that (F1923, F2004).
Now a producer passes on as a fact only what it holds. An offer makes it wait. If the follower that shows it has the block, it is fetched, and consensus hears of it afterwards.

Keeping consensus out of every epoch until its deciding block is held would be simpler still, but was set aside by reasoning: a producer that is catching up would then hear from producers that consensus does not know.

## Choices

| Choice | Because |
| --- | --- |
| An offer goes to a producer as `Certified`, and to a follower as `Anchor` | A new message would break a link to 0.4.0, which passes over these two as misplaced. A follower could not tell `Certified` from its feed, and would follow a lost branch. |
| A handover that is not believed counts as an offer | Its certificate is of an epoch that the receiver knows. So doubting a change no longer means ignoring its blocks, which was the conflict between the two obvious fixes. |
| The latest offer of each epoch is kept | A node in between forgets handovers when it restarts, and nobody could then check a later certificate. Keeping only the earliest lost the later ones (F1921). |
| An offer is dropped when the chain moves | One of a given-up branch would otherwise hold up the next restore. |
| A producer that is not finalizing believes another producer's handover | By reading, doubting it can deadlock a real handover, since the messages that would bring the certificate name the unknown epoch. `--ignore-followers` drops a saved handover whose block is lost, so a wrong belief can be undone. |

## Cost

In a halt, a node checks one certificate in each heartbeat for each peer that is ahead of it. Restored producers now also wait for a follower that showed a block and then died for good, until they are given `--ignore-followers`.
A producer whose link keeps breaking keeps the restored ones waiting.

## What is left

A node that is switched off or cut off from the loss until the producers go on tells nobody. Nodes of 0.4.0 pass nothing on.
