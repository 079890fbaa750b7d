# Loading 400,000 members

It took 122 s where the baseline took 22, while the nodes were mostly idle. The aim was 25 s at 2 s blocks.

## The limits

A member with a short id is 53 bytes, so the rows alone weigh 5.3 million units: just over one block. Each
takes three reads and two writes, about 27 units. The time goes to the id's key, which lands at a random
place in the trie, and was 35 to 60 µs a member at each node in the runs below. So some 15 s of one core,
and two blocks before that, is the least that this layout allows on this machine.

## What was changed

The counts are from `cargo run -p marrowgate-treasury --example costs`, whose ledger runs no
[extensions](../docs/internals/ledger.md#effort). They are the same on every machine.

| | Chunks | Weight, million units | Blocks |
| --- | --- | --- | --- |
| five members a chunk, with the present contracts | 80,000 | 40.6 | 64 |
| chunks fitted to a first run of 2,000 units | 7,408 | 8.3 | 40 |
| the same, once the ledger stopped counting a module's size as effort | 7,408 | 6.9 | 34 |

A chunk of five spent half its units on starting the module and on its proof. I expected larger chunks to
bring most of the gain, but they gave only a third: the rest is each member's own effort, which only a leader's
extensions can get past. Separately, deploying, initialising and approving the first import now take one block
in place of four. They are sent together, and again in stages if they did not keep their order.

| How to cut | Verdict |
| --- | --- |
| a larger fixed count | must suit the dearest change with the longest id, which costs five times a plain one |
| fill a chunk until the next change would not fit | an end then depends on the next chunk, so what is left of an import is cut otherwise, and cannot be resumed |
| end a chunk once its own estimate passes a mark | chosen |

I built only the last. The mark follows the chain's first run, since a chunk that outlasts it locks the
register for a block. Imports of up to 2,000 changes keep the old cut, so that those pending at an upgrade
keep their roots, and resuming tries both.

## Times

`marrowgate treasury create` from a sheet to final, on four producers with two threads each and 2 s blocks, all
on one 32-core machine that was busy with other work. The new binary is a development build and the old one a
release build. Each run's count of members and total of shares were right.

| Runs | The machine's load | Released, s | Now, s |
| --- | --- | --- | --- |
| in turn | 50 to 120 | 129.7; 137.4; 126.6 | 45.1; 34.0; 31.5 |
| afterwards, the new one alone | 37 to 51 | | 23.9; 26.8; 24.6 |

Extensions run by the clock, so the time now follows the machine, where before it followed a count. A quiet
machine was not measured.

## Votes

A vote is 72 units, of which half is the module's size. In a profile of a load and 200,000 votes, no part of
the interpreter took more than 3% of the time, and most went to reading and rewriting the trie. A vote reads the
member's row in the register and in the roll, which share their nodes unless the register has changed, and
reads and writes the vote. I saw nothing worth removing there, and left the contract as it is.
