# Landing: all layers in one tree

## The problem

A payout's 400,000 credits must become visible in one block, and that block must cost about what any other does. Up to 500 payouts can be
live, and 40 can end in a block. Members spend as soon as the money lands, so reads are heaviest exactly when the most is unfolded.

The plan was a tree for each payout, published as a layer by its last step, with a balance being its base plus every layer. An earlier trial
had already seen 8,000 reads go from 6 ms with no layer to 108 ms with 16. Nothing bounds the number of layers: delaying a last step until
others have folded would break the bound on the gap between steps, and merging two layers costs as much as folding one.

## Three designs

`experiments/landing` runs each on the product's Merkle graph, and checks that all end with the same accounts. Payouts are staged 1,333 credits
a block, land 25 a block, and fold 3,278 a block. Meanwhile 4,000 members a block spend, and every one of them needs its credits.
Times are ms a block on a shared 32-core AMD EPYC, from the first of three runs, at a load of about 45. In the others, at a load of 100, most were 1 to 5 times higher.

One payout to 400,000:

| Design | Ordinary block | Staging | Landing block | Median of 40 blocks | Worst | Proof |
| --- | --- | --- | --- | --- | --- | --- |
| all at once | 15 | 0.6 | 231 | 16 | 231 | 2 KB |
| a tree for each layer | 14 | 0.6 | 27 | 36 | 45 | 5 KB |
| one tree for all layers | 15 | 0.9 | 42 | 40 | 73 | 5 KB |

500 payouts to 2,000 each:

| Design | Ordinary block | Staging | First landing block | Median of 40 blocks | Worst | Proof |
| --- | --- | --- | --- | --- | --- | --- |
| all at once | 16 | 0.8 | 127 | 81 | 127 | 2 KB |
| a tree for each layer | 16 | 0.6 | 30 | 270 | 326 | 686 KB |
| one tree for all layers | 16 | 5.3 | 37 | 53 | 67 | 6 KB |

With one payout to 4 million, in one run at a load of 100, landing all at once took 6,502 ms, against 98 and 146 ms for the two kinds of layer.

## The choice

Credits are keyed by account and then by layer, in one tree, and a small table says whether each layer is staged, published or dropped.
Publishing changes one row of that table. One lookup finds all of an account's credits, so neither a read nor a proof grows with the number of layers.
It is the only one of the three with no bad case, and folding is no longer urgent, so it can run at a gentle, steady rate.

What it costs:

- Staging many payouts at once is 7 to 14 times dearer, since their steps write all over one large tree instead of at the ends of small ones.
- A failed payout cannot be dropped by forgetting a root. The sweep that folds also deletes its credits.
- The sweep passes over credits that are still staged, so a small landing is folded later while a large payout is live.
- A frozen state's hash names its layer and its total, but not each credit. The state root covers those.

Two rules keep most traffic away from the layers. A credit never reads them, and a debit reads them only if the base falls short.
A computation keeps up to 256 credits in its frozen state and lands them directly, so small ones never start a sweep.

## Folding a stretch at once

When no credit is staged, the sweep takes all that it passes, so it removes that stretch of the tree whole instead of key by key. While a payout is live it still goes by key.
A payout to 400,000 at the default `block_units` then folds in 3.3 to 3.5 ms a block on real nodes, where it took 4.0 to 4.8 (three runs each, in turn, with the batched reads that were later dropped).
[state-store.md](state-store.md#ten-million-members) has the figures for 10 million.

## What is still missed

When members hold enough to pay without the dividend, the landing block is 9 to 18% slower than one with no payout, at 400,000 and 4 million accounts and when
a whole group lands together. It had looked 30 to 60% slower from one sample a run, against blocks whose accounts were warmer; the benchmark now replays it 21 times in turn with its neighbours.
The first version of the case with many payouts landed only one in that block, which an assertion caught.
When all 4,000 senders need their credits, the table above shows blocks of nearly three times an ordinary one,
under either kind of layer: each of those senders changes two trees, not one.

## Tests

Random traffic is checked against books that the test keeps from receipts alone. It caught each of these planted bugs: publishing a failed
call's layer, folding an account's credits twice in a block, keeping a failed call's value, ignoring the lock, and skipping a group's steps.
