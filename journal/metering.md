# Metering the host, and bounding a block

[continuations.md](continuations.md) covers instructions and cuts. This is about host calls and the size of a unit.

## The problem

A fee may depend only on the call and the state in which it began: not on cuts, and not on caches. Yet the weight of a block must bound its time,
whatever its contracts do. And a payout to 400,000 should come to about 3 million units without padding.

## Prices

The ledger's `host_prices` example repeats each host call through whole blocks on a contract with 400,000 keys, so freezing, hashing and folding are
in the time. Checkpoints are not. These runs set the prices, on a shared 32-core AMD EPYC at a load of 13 to 16. The times include the loop around the call.

| Call | First measured, ns | After the change below | Price |
| --- | --- | --- | --- |
| `transfer`, in scattered order | 3,173 | 3,793 | 3,050 |
| `storage_set` | 10,022 | 3,247 | 3,000 and 8 a byte |
| `storage_get` | 1,354 | 1,204 | 1,000 |
| `iter_next` on a snapshot | 346 | 293 | 220 |
| `snapshot_keep` | 10,098 | 9,803 | 8,000 |

The guess for a write was 2 to 3 µs, straight into the tree. It was 10, because each one copied its whole path. Writes now gather until the step
ends, or until the contract's own iterator needs them. A contract that forces that after every write gets 2.4 to 3.1 ns a fuel.

One fuel is then about 1 ns. The treasury spends 3,750 fuel a member, so 500 fuel make a unit: its payout to 400,000 is 2,999,313 units and spans 302 blocks.
The first guess, 400 fuel with a transfer at 2,000, underpriced the transfer by a third. A vote takes 47 units. An import of six rows takes 227, and eight do not fit a least step.

The treasury pays in the order of addresses, which is far cheaper than the scattered order that the price must cover: its 302 steps took 0.5 s.

## What a contract could do to stretch a block

Prices that fit honest use were not enough. Each of these was found by asking what the worst input for one unit is.

| Attack | Effect | Bound |
| --- | --- | --- |
| Keys that part ways at every nibble, 500 branches deep | measured: 54 ns a fuel for writes, 30 for reads | each branch beyond 16 is charged: now 4.6 to 5.3, and 1.5 |
| Calls to many large modules, so that none is cached | loading takes up to 96 ns a byte, and a call pays 1 fuel for 8 | each module takes a block's [effort](effort.md) as if it were cold; further calls wait |
| 500 first runs that each touch all their pages | a gigabyte to hash in one block | no more places once a block has frozen 64 MiB |
| Start and cancel in the same block, over and over | a freeze for each pair | a place that a cancel frees is free from the next block |
| The largest output in every call, at the price of a copy | a gigabyte of receipts in a block | 25 fuel a byte and 4 KiB; a failure's stack is cut to what the call has paid for |

Depth was the subtle one. The contract's own tree changes shape when gathered writes go in, and that happens at each cut, so a price from it
would depend on the cuts. The price uses the tree as it was at the start. A test with that bug planted fails. A limit on depth was rejected because
anyone who can choose keys in a contract could then make other people's calls fail.

Where a fee cannot carry a cost, because the cost depends on a cache or a cut, the ledger delays the call instead. A delay changes no result, since a call begins when it runs.

## What is left

- Writes at the greatest depth take 3.0 ns a fuel, against a median of 1.0 for host calls. They took 4.5 to 5.3 until keys were compared by words and
  branches copied without their empty slots. A higher price would not fit a least step.
- No price covers the interpreter's slowest code, a cold module or a key that is not in the cache. [effort.md](effort.md) is about what bounds those.
- One long call can dig a deep tree and use it at the shallow price. That is confined to `block_units`.
