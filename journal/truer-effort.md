# A truer count of effort

[docs/internals/ledger.md](../docs/internals/ledger.md#effort) has the rule. [Effort](effort.md), [helpings](helpings.md) and [the leader's cut](leaders-cut.md) describe the designs that it builds on.

## The problem

Under rules 3 the count, and not the machine, bounded real work. With 10 million members, 0.3.0 took 248 s to fold a payout that needs 10 s of one core, and parked calls at 2,000 a second ([large-day.md](large-day.md)).
The treasury's `effort` example holds the count against a clock, and a trace of the count showed where the difference lay. These are µs, with 1 to 2 million members who have numbered accounts.

| Work | Takes | Rules 3 counted | Of that: instructions; host calls; keys; far chunks | Rules 4 count |
| --- | --- | --- | --- | --- |
| a member paid | 0.7 to 1.0 | 10.4 | 3.3; 6.8; 0; 0 | 4.8 |
| a credit folded | 0.7 to 1.0 | 25 | | 0.7 to 1.0 |
| a token transfer | 30 to 49 | 104 | 16; 27; 18; 15, or its bytes if those were more | 48 |
| a vote | 28 to 49 | 171 | 72; 33; 45; 0 | 126 |
| a member loaded | 6.5 to 10 | 68 | 41; 31; 27; 0 to 28, in one traced chunk | 59 |

Blocks were also late at three moments, on producers of unlike speed: when a payout began, in the block after its landing, and while a line was released.

## What changed, and what each change gains

The gains are counts, so they are the same on every machine. They follow from the trace, and only their sums were run.

| Change | By itself |
| --- | --- |
| A host call counts 1 ns a fuel, and not 3. The 3 covered deep trees, which rules 3 already count apart. | a token transfer counts 18 µs less, and a vote 22 |
| Each chunk counts 4 µs when a part of the block first takes it. That replaces 9 µs for each new key, and 5 for each chunk beyond the sixth. | Members' accounts lie about six branches deeper than hashed ones, and those branches are always in the cache. They counted 15 µs for a token transfer, and now about 2. |
| A payment in a step counts 0.5 µs, and staging counts the chunks that it takes, 2,048 credits at a time. | a member paid in order counts 5.6 µs less. Scattered payments count about what they did |
| Folding counts each credit, and the rows among them, which two lookups of a rank give. | 7.5 times as many a block in the large profile where the accounts exist, and 10.7 where they are new |
| A byte counts 12 ns in the large profile, and not 32. | without it, a token transfer's 3.5 KB would still count 112 µs |
| In the large profile, new calls have what the block has left of nine tenths, and steps half of their share. | Beside the weight of 50,000 calls, a block ran 2,793 of them at once. It now runs 25,756 token transfers or 11,956 votes, with the rows above. |

### The three late blocks

| Cause | Now | Shown by |
| --- | --- | --- |
| The sweep passed over as many credits as the last block had staged, so the block after a landing folded a whole step's. | Only credits that were staged while others waited to be folded bring more effort. That is all that the rule was for: it keeps a constant payer from outrunning the sweep. | `folding.rs`: with the fast profile's budgets no block folds over 29,000, where rules 3 folded more than twice that |
| Up to 4,096 waiting calls ran between the proposal and the vote. | Lines have all their six tenths ahead of the slot. Only after a cancel or a stop do up to 64 run there. | `waiting.rs` |
| A leader named what it had finished within 55% of a slot, however late it had begun, so a slower voter could not follow. | It names what ended within half of the time from its start to the slot. That also replaces the switch that turned extensions off above 58,000 transfers a second. | only reasoned |

The waits at those three moments were not measured again on machines of unlike speed.

## What is not true to within twice

**Instructions.** Honest ones take about 1 ns a fuel, and the slowest 8 or 9, so a vote still counts three times what it takes, a member paid five times, and a member loaded seven times. These ways out were only reasoned:

| Option | Why not |
| --- | --- |
| a lower rate for a small working set of code | a chain of loads needs only a few instructions, and takes 5 to 7 ns a fuel |
| a model of the branch predictor and the caches, inside the interpreter | it would slow every instruction, and fit one processor |
| a lower rate for the treasury's modules, by their hashes | a board that upgrades its treasury would lose it, and no other contract would gain |

So extensions still cover that gap by the clock. A block has at most 24, which at 59 µs a member is 180,000 members loaded in a block.

## The slowest blocks

The ledger's `worst` example, in ms for a whole block: the median of five blocks, as the range of three runs in turn. The machine was an AMD EPYC without AVX-512, which ran 16 such cases at once and nothing else.

| Blocks full of | Rules 3's count | The first version of rules 4's |
| --- | --- | --- |
| the slowest instructions | 891 to 1,065 | 1,033 to 1,109 |
| writes that an iterator forces in | 485 to 610 | 665 to 764 |
| the same, 500 branches deep | 351 to 435 | 413 to 478 |
| payments to new accounts | 321 to 366 | 349 to 393 |
| hashes | 318 to 444 | 388 to 427 |
| reads of 5 million keys, past the cache | 658 to 826 | **1,420 to 1,719** |
| large profile: the slowest instructions | 1,672 to 2,033 | 1,790 to 1,861 |
| large profile: reads of 400,000 keys | 1,063 to 1,313 | **2,148 to 2,516** |
| large profile: steps that pay scattered accounts, beside 558,000 transfers | 914 to 1,100 | 692 to 758 |
| large profile: the same with namesakes | 839 to 1,124 | 1,075 to 1,132 |

In the large profile, a block that is full of calls parks 200,000 of them, which alone takes a second. With the slowest code its worst block took 2.0 to 2.5 s under either count, so such a flood could cost a slot there, until the change below.

In slots of 100 ms, loading the fund's module counts more than the steps had beside a ready line, so a payout there depended on extensions. Giving the steps 45 ms in any case left the lines of a very small chain too little: a short call waited more than a block. So only a step that tips or is reserved has them.

## Regressions at the first user's size

**The slowest blocks.** A chunk at 4 µs let a block run twice the cold reads that rules 3 did. It now counts 7 µs, and falls to 4 only at scale, where calls need that to fit.
These are the medians of `worst`, in ms, on a busy machine. The first and last columns were run in turn, twice.

| Blocks full of | 0.3.0 | At 4 µs, once | At 7 µs |
| --- | --- | --- | --- |
| reads of 5 million keys | 829 and 924 | 1,358 | 830 and 866 |
| reads of 400,000 keys | 456 and 472, for 687 calls | 636 | 529 and 611, for 1,804 calls |
| writes that an iterator forces in | 425 and 529 | 417 | 347 and 450 |

**A flood in the large profile.** What must fit a slot is one block's new transactions and the *next* block's helping. So a block that is heavier than the default's records a debt, and the next helping gives way by that much.
With the slowest code in 25 modules, the median block fell from 1,830 and 2,056 ms to 1,274 and 1,302, and the worst from 2,079 to 1,508. Such a flood's line then moves a quarter as fast, but for extensions.
A higher weight for calls was considered, but would not cover slow code among transfers.

**Starts.** Large memory made new computations share the steps' 3,906 pages. So a block started 9 full heaps where it had started 34, and dividend day's 499 took 150 blocks.

| Option | Outcome |
| --- | --- |
| The budget of 0.3.0 again | A stranger could write 64 MiB in every block for ever. |
| Only a larger share of the 3,906 | It can never give more than 9 a block. |
| **A loan that fills every place once, and that unused pages repay** | Chosen. 500 start in 23 blocks. Those blocks save 49 to 75 MB each, which **misses the aim of 24 MB**. Once the loan is used, they saved at most 14. |

Steps also leave 768 pages to starts, and not 256, so two can start beside a call that uses up every block's pages.

**A dividend's units** are still 2.3% more than in 0.3.0: 7.68 a member, against 7.50. A second loop for dividends that forward nobody gave 7.64, and was not kept.
The rest was not traced. The likely causes are the member's number in each row, and the fund being built for size.

## Wrong guesses

- **"A chunk that is in the cache costs nothing."** The two rows in bold took more than they counted as. Passing five cached chunks takes over a microsecond, and the count itself kept the keys in an ordered set, to find each one's neighbours.
  That also took loading a member from 9.5 µs to 14.5. Now a chunk that is passed again counts a sixteenth, and new ones are found in a hash set. That version was not timed on a quiet machine.
- **"A step that tips can have a smaller floor, since it gets extensions."** Under a late leader a tipped step was then slower than an untipped one. The steps' share now shrinks only with the chain's scale.
- **"The shares can follow `ordinary_units` for each second of the slot."** Every chain with short slots and the default's units then changed its behaviour. They follow the units alone.
- **"No waiting call needs to run after the transactions."** Then a stop was final while the approvals behind it still waited, which a treasurer sees. A few now run at once.
- **"Folding at scale has to be taken off the helping."** It already was, since a helping counts from the start of the block. Taking it off twice left lines a tenth, and 68,000 calls queued. Now folding halves when calls are ready.
- **"A block can have its whole slot."** That is a tenth more of the slowest code than before, for no need. It stays at nine tenths, so beside a full line new calls have three tenths, where they had five.
