# Effort: bounding a block's time without raising a fee

[docs/internals/ledger.md](../docs/internals/ledger.md#effort) has the rule, and [runs-of-the-first-release.md](runs-of-the-first-release.md#the-slowest-blocks) the figures.
This entry describes the first rules. [Fair shares](fair-shares.md) replaced their turns, and [the leader's cut](leaders-cut.md) made the count a floor.

## The problem

One budget, `ordinary_units`, had to hold 100,000 transfers, and so it also held 16,000 calls of 125,000 fuel each. At the usual 1 ns a fuel that is a whole
slot: on 2-core machines, blocks of honest imports took three to five rounds. Code in a random order takes 8 to 9 ns a fuel. When a client filled
four real producers' blocks with it, they went 26 to 41 s without a block.

## The options

Only the last was built. The others fail by arithmetic.

| Option | Why not |
| --- | --- |
| Lower `ordinary_units` | A tenth of it holds 5,800 transfers a second. |
| Make the interpreter even | [It cannot be](interpreter.md#where-time-per-fuel-is-uneven), short of making all code as slow as the worst. |
| Let a call weigh ten times its first step | Weight is fixed before a call runs, so a vote would weigh as much as the slowest call, and parking as much as running. Calls would also crowd out transfers at a tenth of today's fee. |
| Freeze a first run when the block is tired | Every short call would lock its contract, and there are 500 places. |
| Let the leader stop by its clock | It proposes before it executes, and the last block's speed says nothing of the next one's code. |
| **Count the worst case, and park the calls that do not fit** | Lines already keep order, survive faults and change no result. |

## What is counted

A plain cap on fuel would have to assume 9 ns for all of it, and so pass about 1,200 chunks of an import or 5,600 votes. Effort is in no fee, so it can be
counted by kind, and it may depend on what a fee may not: which module this block has already loaded, and how many pages a run froze. That passes 1,400 and 7,400,
and it also covers what a cap on fuel would miss. Each of these was found by writing the slowest block that could be thought of, in the ledger's `worst` example.
The times are medians, on a shared 32-core AMD EPYC.

| Found | Before | Change |
| --- | --- | --- |
| Reads of a storage of 5 million keys, with host calls counted at 4 ns a fuel | 1,814 ms: 10 µs for a read that is priced at 1 | every key counts 9 µs more, as if its bucket were not in the cache |
| Cancels in the middle of a long line | 1,159 ms, before any call ran | a cancel weighs 200 units more |
| Modules that load at up to 60 ns a byte, 20 MB to a block | over a second, by arithmetic | a deployment weighs 4 times its size |
| A bad module was validated and refused, for no fee, as often as anyone liked | not timed | after 512 KiB of those since the last block, a node takes deployments unseen, and the block charges for them |

## Wrong guesses

- **"The bound on distinct code can stay beside it."** Release stopped at the first line whose code did not fit. With 25 large modules in the round, a
  block ran 168 calls instead of 959, whoever had sent them. Loading is now effort like the rest, and no line stops the others.
- **"One call for each line is fair."** On real nodes, an honest contract that had been parked once was then one line among 25, each turn of the others taking a
  millisecond. The run did not end in five minutes. A turn is now a millisecond of effort, and the honest line empties.
- **"Then turns are equal."** Loading a large module takes 25 ms, and cannot be cut short. Twelve such lines are more code than a block holds on to, so each
  was loaded again in every round, and a line whose own 75 KB had been let go spent its whole turn on loading them. It ran 4 calls a block, where alone it ran 31,000.
  A turn is now longer by its own loading, or by the mean loading of the turns before it, and that line runs 1,470. Turns of a fixed 27 ms would also be equal,
  but a short line would wait that long for each other line. The mean starts afresh in each release, so the line that happens to be first gets a plain turn.
- **"Writes are the dear host calls."** For their fuel, reads that miss the cache are dearer.

## What it costs, and what is left

- An honest block of calls uses a fraction of the time that it is counted for. An import of 400,000 takes 56 blocks, where its weight would fit in 9.
  A chain that raises `block_units` has accepted slow blocks, and its calls get as much time as its continuations.
- 50,000 waiting calls clear in 15 blocks if each uses up to 70 units of instructions, and votes take 13. Calls that compute for a whole first step take 50.
  Fifteen blocks for those would be 3.7 s each at the worst.
- **A line no longer drains faster than it can fill.** A block parks about ten times the slowest calls that it runs. The line costs its senders their size, and
  its own contract's users their wait. Someone who floods N contracts leaves an honest line one part in N + 1. Ordering ready lines by tip would let it buy more, and was not built.
- The figures fit one processor. One that is much slower at a missed jump loses the third to spare, and so does a state whose keys are not in the system's cache.
  Transfers have the same weakness: among 10 million accounts, 100,000 of them take 2 s.
