# How a node knows that its answer is fresh

A follower 140 blocks behind was `ready` and told an import "done before"; the next dividend paid the
wrong register. A node that woke from a minute's pause gave a balance of 0 with "proof valid" for half
a second. Each reply named its height, and nobody has anything to compare a height with.

## What dates a node's knowledge

| Option | Fails when |
| --- | --- |
| The time since a message last came from a majority | The node wakes: its sockets hold up to 8 s of messages from before peers gave up on it, and all seem new. A slow link is never noticed. |
| The time in the last confirmed block, against the wall clock | The node's clock is wrong: an hour fast, it never serves again. It also cannot notice a cut in less than a slot, and senders need that within a second. |
| Offsets between clocks, by the least delay seen on a link | Either clock jumps, or the link is slow from its first message. |
| **An echo of the node's own clock** | Chosen. |

The first three were dropped on paper. A pulse returns the receiver's last stamp plus the time for
which the sender has held it, so no round trip is waited for, and every error makes the word older. The
holding time is measured on the clock that ignores pauses, and the stamp on the one that does not.

Hearing is not enough: a node that executes slowly hears everything. So a pulse names the blocks that
its sender knows of, and counts only when they are reached. That is done for each peer apart. Taking
the highest claim would let one liar keep every node stale.

It costs one message of about 45 bytes a heartbeat on each link. In the simulator, at 2 s blocks, no
node of a tree of 30 with a fan-out of 2 is ever a second old, because a follower passes word on when
it comes, and not on its own beat, which would add up to 500 ms a level.

## Three states, not two

The first design had current and stale, and served stale reads with a mark. But a program written for
the released version reads no mark, and a node that has just woken knows that better is a moment away.
So a node serves stale state only after it has *run* for a whole window without word. Until then it
holds a request for a second, and refuses. In the paused-node trial every such request got the current
answer, 1.0 s after it was made, of which 1.0 s was the pause.

A restored disk must not be served even so. A producer's vote record knows a copy, and the promise check
found that a follower had no such sign: restored in a halt, it showed block 125 after it had shown 455.
A follower now keeps a file that names its own inode once it has caught up. A snapshot of the volume
keeps that, and is then served as stale, with the age of its last block.

## Reading what another program wrote

Within the window a lagging node is still wrong for a script that pays through one node and reads
through another. Remembering heights helps only inside one process. So a client demands an age no
greater than its own, which costs its first read a part of one heartbeat and later ones nothing.

A wrong guess: that this demand could be strict. Then nothing could be decided from the instant that a
majority was lost, and a vote sent in a halt's first moment was refused by a node that still said
`ready`. Four tests of racing officers failed the same way. Now the node waits only while word keeps
coming. After two silent heartbeats it answers, until the window ends. So a node that was cut off
less than a window ago can still be wrong about that window, and that is the limit of this design.
The least window went from 2 s to 3 s for the same tests on a busy machine.

A second wrong guess: the command line marked a whole command stale if any reply had the header. A
woken node's status had it and its balance did not, so a current balance was called a minute old.

A third: dates in the future were clamped to the present when the clock was set back, which made a node
that was 100 blocks behind current for a window. Every date now moves back with the clock.

## What stays a refusal

`expired` was judged by the node's clock, and a follower 0.8 s behind said it of a transfer that had
landed. No window cures that. It is now said only when a final block is past the time.

The node cannot tell a vote from another call, so one that is not current takes no call. It takes
transfers and cancels as before: they depend on no deadline, and a cancel in a halt is when one is most wanted.

There is no new error code. Borsh numbers the codes, so a released client could not have decoded it.
