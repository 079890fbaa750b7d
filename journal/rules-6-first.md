# An empty rules 6, before any change

## The problem

Rules 5 were released with wrong results in them, and a dozen fixes and features each needed new rules. A running chain of 0.5.0 has to take them all in one move.
Rules also hide outside the rulebook, in receipts, prices and the checks of changes, so a fix can change an old block's result unnoticed.

## The options

| Option | Verdict |
| --- | --- |
| A version for each change | Every version needs a move, recordings and modules of its own, for good |
| Add the version with the first change that needs it | Changes that begin before it have nothing that fails if they alter rules 5 |
| **Recordings of 0.5.0, then an empty version, then the changes** | Chosen. Nothing was measured, since no option differs in speed |

The recordings came from the regression cases whose bugs rules 6 end, because those reach the code that was about to change. One case rolls real nodes from 0.5.0 and moves them in mid-dividend.
While rules 6 were empty, the recorded crowd had the same outcomes under both versions, and only its roots differed.

## What was not foreseen

A proposal of new rules names the proposer's release. So the version had to become `0.6.0-dev` at once, or a node of 0.5.0 would have been told to install 0.5.0. That alone changed the modules' bytes.

## A producer that 0.1.0 left behind

With [timelines](timelines.md), a far-behind producer on a chain from before rules 6 syncs a state only if a peer can tie it to the producer's last block. That stranded one whose last block is of 0.1.0:
the release deleted old blocks and made no seals, so no such proof can exist. The choice was between having every such operator move `data` aside, and an exception.
It is an exception: that producer syncs without the proof, and keeps its old blocks on disk. No model check covers it.
