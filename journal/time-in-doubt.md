# Saying that the chain's time is in doubt

## The problem

A bare majority with a wrong clock must make blocks, and three cases date them wrongly: an outage is left out (F150), a slow clock is
followed after a long one (F60), and a clock that gains takes the chain further ahead (F311). In each a producer sees just what it would
see if the other clocks were the wrong ones. Every rule that was tried for one case broke another (F189, F341, F342). But the status called
such a chain healthy, and deadlines moved with no word.

## The design

No rule of keeping time changed. The time is in doubt unless the clocks of a majority of *all* producers are within a slot and a second
of it. While under a majority of clocks are wrong, such a majority includes a right one, so a time that is further out than that is
always in doubt. That covers the three cases without naming them.

| Option | Verdict |
| --- | --- |
| a flag for each rule that passes a clock over | misses F60, where the slow clock is followed by the ordinary rule |
| each node compares the last block with its own clock | the node with the wrong clock sees nothing in F60, and a follower's wrong clock raises a false alarm |
| put it in `reason`, and fail `/v1/health` | every node is in doubt at once, so a balancer would drop them all from a chain that works |
| **a field of its own, which followers take from their upstream's pulse** | built. It costs one byte in a pulse |

It also warns where the time happens to be right, as with three of four up and one clock slow. Nobody can know that there.

## What is left

The blocks are still dated wrongly meanwhile. A majority of clocks that are wrong alike is believed.
