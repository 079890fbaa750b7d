# The leader's cut: running calls by the clock

[docs/internals/ledger.md](../docs/internals/ledger.md#extensions) has the rule.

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
  Now new calls have [a share of their own](helpings.md).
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

The cut wins every row but the transfers beside 20,000 calls a second, so it is kept, on top of the tighter count.

### On dividend day

Four 2-core producers on separate virtual machines at one site, one run each, with no kill. The runs with the cut are of a slightly earlier build.

| | The count alone | With the cut |
| --- | --- | --- |
| default genesis, the first 50 s: p99; worst 10 s, ms | 2,178; 2,256 | 2,128; 2,162 |
| fast profile at 300 ms blocks, 80 s: p99; worst 10 s, ms | 441; 484 | 707; 890 |
| its payout among 499 | **11.7 s** | 3.8 s, and 1.8 s alone |

At the default the two are alike. In the fast profile the cut buys the payout with the wait of the slowest node's senders, since that node falls behind a leader who uses its own idle time.
Later, at `7e7dcf7`, the cut gave 532; 799 and a payout of 2.1 s at 300 ms, and 922; 1,216 and 2.0 s at 200 ms. Naming only what ended within 35% of a slot gave 864; 1,082 and 4.3 s: no gain, within the machines' noise.
The count alone misses the 10 s that a payout must hold, so the cut stays.

## Votes and loading, once calls were cheaper

The method of the first table, at `7e7dcf7`, three runs each in turn. Loading is `treasury create`, from the command to its end.

| A leader names what ended within | Longest wait of 400,000 votes, s | Transfers beside them, p99 | Loading, s |
| --- | --- | --- | --- |
| 55% of a slot, as it does | 4.5; **5.1; 10.5** | 2.7 to 2.8 | 16.2 to 17.6 |
| 75%, with others going on to 85% | 4.7; 4.6; 4.5 | 2.8 to 2.9 | 12.2 to 14.3 |

So 55% is at the edge for votes, and 75% meets the aim. It is not taken, because it was run only on equal machines and without a flood, and it leaves slower voters less room.
It is the first thing to try: `NAMED` and `RUN` in `crates/replica/src/chain/ahead.rs`.

## The misses

**On separate virtual machines** of 2 cores the processor is the limit. A trace of each job, before calls were made cheaper, gave 15 µs to park a vote and 70 to release it, where 13,334 a second allow 75 with the whole slot.
Afterwards, in one run each: votes had a p99 of 21 s; 20,000 token transfers a second ended at about 10,500; 10,000 over 300 tokens had a p99 of 5.9 s; 6,000 had 2.9 s.
A burst of 12,000 votes beside 3,334 a second was gone within 10 s. The profile of a released vote is flat: host reads 25%, the interpreter 20%, landing in the storage tree 20%.

**A flood of the slowest code** gave an ordinary p99 of 3.06 to 3.23 s there, in three runs. That code takes about all that it counts as on those machines, and each block also parks 16,000 calls before its vote.
At 2 s blocks the two runs whose times were listed lost no slot. At 200 and 300 ms, two runs of three lost one slot in 40 s, once at the flood's onset. Lines were then kept out of the second half of the new calls' share, and one run at each pace lost none.
A run with `ordinary_units` at 50 million and 20,000 such calls a second gave no report within the 83 s that it was allowed, and was not repeated.

### The cheapest flood

Filling blocks with transfers costs 150 coins a minute. `cargo run --release -p marrowgate-ledger --example floods` finds what it costs to keep an untipped call waiting for more than a block, with no extensions:

| The bystander's module and prepaid units | Empty calls to such modules | Calls that compute as much | The same in its own line |
| --- | --- | --- | --- |
| 1 KB, 40 | 25 | 28 | 28 |
| 22 KB, 150 | 5.2 | 16 | 16 |
| 140 KB, 250 | **0.2** | 16 | 19 |

The cheapest way is the last row's: deploy some hundred large modules once, and call each with 0 units in every block. Loading counts 14 ms, and the call pays 52 units.
Real nodes have those modules cached and run extensions. There 1,200 such calls a block, at 1.9 coins a minute, held a call to a 110 KB module for about one block (3.7 s at most), and a token's users not at all. Modules that overflow the cache were not tried.

No order of serving can reach 150, because a flood can imitate its victim, and then costs what a crowd of victims would pay.

| Design | Gives |
| --- | --- |
| turns by share, and room for cheap new calls (built) | a flood must be as cheap in effort as its victim: the table's figures, for 0.35 before |
| a set of loaded modules in the state (by arithmetic) | at best the middle column, and only for contracts busy enough to stay in the set |
| a fee that covers effort (by arithmetic) | 150, but a cold call to a treasury would cost 58,000 units, and computing 19 times as much |

A reserved contract is served first whatever the flood, and a tip gets through.

### A leader who names too many

Voters used to work on such a block for a slot, and in one job of up to 9.6 s as counted if they had not been running ahead. Now they run one extension at a time and give up after a quarter of a slot.
With [one of four producers](../experiments/overfilling/README.md) naming all 24 under the flood above, in one run, the longest gap between blocks was 3.1 s, so no slot was lost. The ordinary p99 was **3.5 s**:
the next leader starts after that quarter and the extension under way. Giving up at once, on a forecast from the last job, would save about half of that. It was not kept, since one slow job could make voters refuse an honest block.

## Steps

A large `block_units` used to raise a block's time with it: 300,000 units of the slowest code are 1.35 s, whatever the slot. Steps now count as effort too, and one that is cut short goes on in the extensions
as the same step. The default genesis never reaches that bound, so a payout there spans the same blocks.
