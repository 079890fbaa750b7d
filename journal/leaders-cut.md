# The leader's cut: running calls by the clock

[docs/ledger.md](../docs/ledger.md#extensions) has the rule.

## The problem

[Effort](effort.md) counts every call as the slowest possible, and every module as cold. Nodes held 5,150 token transfers a second on 0.4 of their two cores, and 1,550 over
300 tokens. 400,000 votes waited 95 s, and loading 400,000 members took 122 s.

## Two designs

**A tighter count** can drop only what is not work at the worst, because the slowest code really takes about two thirds of what it counts as. Three things were not:
the part of a call's start that is for its module's size (29 µs of a vote), a key that the block has already read, and a call's first run counted again in its weight.
A lower rate for small modules was not built: a short chain of loads takes 5 to 7 ns a fuel. Nor was a set of loaded modules in the state.

**The leader's cut** keeps the count as a floor. Ahead of the slot every node runs further helpings of it, and the block names how many its leader had finished.

- The cut covers only calls that already wait. For new ones the leader would have to execute before it proposes, and every transaction would wait for that.
  So a call beyond the floor waits one more block.
- Voters go on a little longer than a leader names, and keep the block as it was after each extension. So they mostly have the named one ready.
- A first version took the floor's release out of the next block's effort. By arithmetic, a few calls too many would then push ever more into the line.
  Now that effort is given back once no call is left ready.
- Calls to a contract with a moving line were spread as waiting calls, which have an eighth of a block: 7,000 a second. Now only a lock makes a call one of those.

## Measured

Four producers on 2 cores each, 2 s blocks, loopback, with 2,000 transfers a second beside the calls. Three such networks ran at once, on their own cores of a 32-core AMD EPYC
that ran nothing else. Both designs are commit `d37f594`, [one without extensions](../experiments/count-alone/README.md), run in turn three times each. The Rust client sent at a fixed rate for 20 s
(votes: 30 s) and waited 15 s more (20 s). Waits are until final, in seconds. Each figure is the range of the runs; one run of the count alone lost its figures for votes, and one those of the first row.

| Traffic | The count alone | With the cut | Aim |
| --- | --- | --- | --- |
| 20,000 token transfers a second | 138,000 of 400,000 ended; p99 27 | all ended; p99 5.0 to 6.9, on 1.4 cores | the rate |
| transfers beside them, p99 | 3.2 | 3.5 to 3.6 | |
| 10,000 a second over 300 tokens | 95,000 of 200,000 ended; p99 25 | all ended; p99 4.5 to 4.6, on 0.9 cores | the rate |
| 6,000 token transfers a second | not comparable: it followed the backlog above | none parked; p99 2.5 | |
| 400,000 votes in 30 s | 137,000 to 148,000 ended; p99 38 | 311,000 to 369,000 ended; p99 **23 to 26** | 5 |
| loading 400,000 members | 79 | **27** | 25 |
| a flood of the slowest code (`scenarios/flood`): ordinary p99; longest gap | 2.8 to 2.9; 2.8 | 2.8; 2.8, and twice the flood's calls ran | 3, and no slot lost |
| a token's users, beside 50 calls a second to 300 large modules: p99 | 20 to 21 | 3.0 to 3.1 | |

The cut wins every row but the transfers beside 20,000 calls a second, so it is kept, on top of the tighter count. Neither was run on the whole dividend day for this comparison.

## The misses

**Votes** end at about 7,000 a second, where 13,334 are needed. The limit is now the processor. `cargo run -p marrowgate-treasury --example calls`, in the test profile on a busy machine,
gave 15 µs a vote in the block that holds it and 78 µs for a released one. Its profile, with the import's chunks, is flat: about a quarter is walking and copying the state's trees, and a tenth the allocator.
Each call copies its path through the storage tree as it lands. Gathering a block's writes for one pass would save most of that. It was not built, because a key's price depends on its depth in the tree as it was at the call's start.

**The cheapest flood** is still far cheaper than filling blocks with transfers, which costs 150 coins a minute. The cheapest that we found deploys 400 modules of 100 KB, for 10 coins once, and keeps 250 lines of one
empty call each. With no extensions, that kept a call to a 110 KB module waiting 6 blocks for 0.07 coin a block, or 2 coins a minute. Loading is counted and nobody pays for it. A set of loaded modules in the state, with a fee for a real load, is the cure.
A tip gets through: beside 3,000 such lines a tipped call waited one block.

**A leader who names too many** extensions was not run on real nodes. By design its block is worked on one extension at a time, between other blocks' jobs, so it loses its own round.
That holds when the voters were running ahead on its parent. Otherwise they run all its extensions in one job: up to 9.6 s as counted.

## Steps

A large `block_units` used to raise a block's time with it: 300,000 units of the slowest code are 1.35 s, whatever the slot. Steps beyond 10,000 units now count as effort too, and one that is cut short goes on in the extensions
as the same step. The default genesis never reaches that bound, so a payout there spans the same blocks.
