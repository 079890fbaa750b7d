# Helpings: one way to share out a block's effort

[docs/internals/ledger.md](../docs/internals/ledger.md#effort) has the rule, and `crates/ledger/src/rules2/shares.rs` all of its code.

## The problem

A block had one effort, and each part took a fraction of what the last had left. So whatever ran early could starve the new calls, and each case had got a patch:

| Seen | Patch |
| --- | --- |
| a few calls too many pushed ever more into a line | give the effort back if no call is left ready |
| steps on large modules shut calls out | keep an eighth |
| a large `block_units` made slow blocks | above 10,000 units, time the steps, at three quarters |
| an endless computation took those three quarters | in a block of 8 steps or more, give it an eighth |
| and then every node's idle time | a leader's own test of whether an extension is worth it |

Two faults were left. When 499 computations started, short calls in the same block were parked behind them, and the worst 10 s of a dividend day were 3.35 s where the
first release had 2.13. In the fast profile the same, and the members' rush, parked short calls in every run.

## The mechanism

All that runs ahead of the slot is a *helping*: steps, then reserved lines, places, and the other lines. The first is owed, and an extension is the same function with half the size.
New transactions have a share that no helping can take. That replaced the five patches with two rules, which hold for any parameters:

- **Dear new calls leave half of the share to cheap ones.** Past that half, a call runs only if 16 like it would fit. A test of `max_units` alone would have stopped the starts,
  but not a flood of large modules. An equal part for each remaining call fails by arithmetic: a token call prepays seven times what it counts as, so half of an honest crowd would be parked.
- **A computation that offers nothing** gets no extension, and its effort is divided by the number of guaranteed steps. Alone it has it all.

## Measured

Four producers of 2 cores on separate machines at one site, one run each. "Before" is from [the baseline](baseline.md) and [the wait](wait.md), on other machines.

| | Before | Helpings |
| --- | --- | --- |
| the first 50 s of dividend day: worst 10 s, ms | 3,347 to 3,374 | 2,162 |
| the fast day at 200 ms blocks: short calls parked; worst 10 s, ms; payout | 48; 4,900; 15 blocks with a smaller register | none; 1,010; 5.8 s |

The slowest blocks that `cargo run --release -p marrowgate-ledger --example worst` can make took 1.1 s at the median, and 1.3 s for cancels, on a machine under twice the load that it has cores for.

## Wrong guesses

- **"Lines can have half of the new share after the transactions."** Every transaction of the block waits for that. Under a flood of the slowest code the ordinary p99 was 3.06 and 3.23 s.
  With none at all, lines would have four tenths of a slot where the first release gave six, and its 15 blocks for 50,000 calls would not hold. So lines get there only what they are still owed, which after one extension is nothing.
- **"An endless computation may have the first helping, if it gets no extension."** Among 499 in the fast profile that was 36 least steps and all its pages in every block, about 40% of the steps' real time.
- **"A leader's clock is enough."** A leader that is faster than its voters kept them behind. One that proposes late now names no extensions, since its voters were still at work on the parent.
