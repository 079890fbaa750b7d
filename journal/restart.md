# Restart: voting again after a good, old or empty disk

## The problem

A producer that forgets a vote can cast a conflicting one, and an old disk looks like a good one. The
rule (docs/internals/consensus.md) had only been reviewed on paper. It must also let all producers restart at
once, and let 31 of 60 go on with one of them wiped.

## What the paper version lacked

| Gap | How it showed | Fix |
| --- | --- | --- |
| Asking is not a vote, so asks were not saved. A witness could forget the ask that let the wiped producer enter a round, and the horizon would be too low. | reasoning; with asks left out of answers, the model check finds a vote above the horizon | an ask is synced before it leaves, with the proof of the round that it leaves |
| "Shown to be behind" was not durable. A second crash, then answers from producers who never saw the lost votes, made the old disk look good. | reasoning; now a test | the record says that it is behind |
| A claimed round counts only one rotation past a certified one. If only blocks certify rounds, a rotation of failures stops the chain for good. | reasoning | a majority of signed asks also certifies a round |
| Of two producers, one restarts while the other recovers. Each waits for the other's answer for ever. | the first seed of the mixed-fault test | one that cannot answer says so, and a producer with a record needs no more than all who can |
| With exactly 31, the others must vote above the horizon, but no block is confirmed, so rounds only creep on by growing time-outs. | reasoning | while no majority can lead, time-outs grow only to 8 times, and producers follow a recovering one's ask |

## Wrong guesses

At first time-outs did not grow at all while no majority could lead. On four real nodes, with one dead
and two recovering, the round then rose by 28 a second, with a sync for every ask.

I let a producer skip unfit leaders whenever it heard from a majority. At start-up most are heard but
not yet fit, so some asked many rounds ahead. That did no harm until a producer was wiped: an old far
ask raises the horizon, and it was still recovering after four slots. Skipping before a time-out now
needs a majority that can lead. A far ask made after a time-out can still delay one recovery by up to
a rotation, and so can a liar.

## A forgotten vote or a twin?

Both look the same at first: a vote by my key that my record lacks. Halting at once would stop every
producer that comes back on an old disk. So the first such vote only starts recovery. No earlier run
can have voted above the horizon, so a vote there is a twin's, and the producer halts. In 20 runs of
20, one of two nodes with one key halted within 30 slots. They may vote twice before that.

## Results

Virtual time, 60 producers, 2 s slots.

| Case | Result |
| --- | --- |
| empty or old disk, healthy chain | votes 6.5 s after its horizon is fixed |
| 31 connected, one wiped | two new confirmed blocks after 4.0 s |
| all restart, at five moments of a round | two new blocks within four slots |

5,000 seeds of mixed faults with 2 to 10 producers wiped 6,753 disks, one at a time. No confirmed
block was undone and nobody voted twice. 5,000 more with twins and old disks, under a third of 4 to
13 producers, forked confirmed blocks in 32 runs and final blocks in none. All made progress once
healed.

## Limits

- The model check covers a wipe with one round of blocks. With two it had not ended after four
  minutes. So adopting the witnesses' locks rests on the argument in `restart.rs`, one direct test and
  the seeds.
- Witnesses overlap a forgotten majority in as little as one producer. If that one lies, recovery
  corrects nothing, so beside liars a wiped producer counts as one more.
- 31 connected, one wiped and a second restarting before it has recovered, wait for a 32nd.
- With an odd number of producers, a bare majority cannot recover one of its own.
