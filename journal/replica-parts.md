# Parts of the replica own their state

## The problem

`Replica` had 30 fields, and 18 files of 3,400 lines implemented methods on it. Any of them could read or change any field, so nobody could
say what a change to fetching might do to readiness. Overload control, changes of producers and a faster transport were all about to be built
there at once. Three parts had already been split off (the chain, the mempool and the follower tree), but their jobs' results came back
as closures over `Replica`, so even those imported the router that imports them.

## Options

| Option | Verdict |
| --- | --- |
| Actors with message queues, as commonware has | Rejected by reasoning. The replica is level-triggered: a pass asks each part what is due, in a fixed order. Queues would bring back a dependence on the order of news, and every simulator run would change. |
| An enum of results for each part's jobs | Rejected. The enum lives with `Job`, below all parts, so it would have to name their types. That is the same circle. It would also part each job from the code that takes its result. |
| **A part is lent an `Around`, and a job's result is routed by its type** | Chosen. It is how the three earlier parts were lent things, so there is one pattern. |

A part's `Around` lists what it may see, and has fields for what it has found: a commit that ended, a reason to stop, a jump. The router passes those on.
A result travels as `dyn Any`, and the router downcasts it to each part's `Sequel` in turn. The compiler cannot check that a new part is routed, so an
unrouted result panics, which the first test of that part meets.

One call could not be lent. Before a jump, the sync must ask the pool whether confirmed blocks may be undone, and the pool needs the same chain and peers.
So `Syncer::pass` returns the heights, and the router asks the pool and then calls `Syncer::jump`.

## How it was checked

The simulator counts what each sweep reaches, down to single delayed messages. Over seeds 2,000,000 to 2,000,299 every count was the same before and after.
`crates/replica/tests/layers.rs` fails if a part imports from a higher one.

The router is now 1,200 lines, nearly all of it lending. Its cost was not measured. A result takes one more allocation and up to five comparisons of type ids, beside a job that reads a disk or runs a block.

## What is still shared

`Link` holds a few fields of other parts, such as a follower's queued requests and its flushes, so that they vanish with the link. Any part that is lent the chain mutably can add to its tree.

## A fault that the split showed

The follower tree had its own way to close a link, which told the fetcher and nobody else. So the archive went on counting that peer as a holder of its segments.
Every link now ends in `Peers::close`, and the router tells all parts. This was found by reading, and has no test of its own.
