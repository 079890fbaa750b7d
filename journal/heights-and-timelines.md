# Heights and timelines

**Problem.** A restart that loses blocks gives their heights to other blocks. Both clients, the console, streams and submissions compared heights as if that could not happen ([F3216](bugs/resent-payment-is-final-on-a-lost-timeline.md), [F3221](bugs/stream-by-height-skips-a-restored-chain.md), [F3223](bugs/unjoined-follower-stops-every-command.md), [F3523](bugs/console-keeps-a-lost-payment-final.md)).

**Which timeline does a client follow?** Every reply now names its own.

| Option | Outcome |
| --- | --- |
| The one with the higher epoch | Two restores of one backup have the same epoch. Not built |
| The first that it meets | An unjoined follower then stops every command, and a long-running program needs a restart. Not built |
| That of the last node that was current | Chosen. A lost timeline has no quorum, so its nodes are stale |

A client forgets its heights when it changes timeline, and takes nothing but the status from a stale node of another. The first request at the new timeline still carries the old heights, which costs one second.
If two timelines are both alive, a client follows whichever answers. The nodes raise an alert for that.

**Streams.** A node cannot tell on which timeline a bare height was read. It refuses one above the base of a declared loss, unless `timeline=` says. The check is repeated until the chain has that height, since a restart shows in the state only with its first block.
The Rust client could add its own timeline to a bare height, but that would pass a height which a program stored before the restart. The caller names it.

**Wrong guesses.** The first fix withheld only statuses, and left the verdicts `known` and `nonce_used` ([F3521](bugs/lost-payment-is-known-at-a-stale-node.md)). It also took a block's id to be enough for the Rust client, and so broke the bench ([F3522](bugs/bench-fails-after-a-lossy-restart.md)).

**Cost.** One header of 28 bytes in each reply, or 87 after a restart.
