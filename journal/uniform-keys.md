# Uniform keys over 25 million accounts

## The problem

`scenarios/uniform.toml` must hold 40,000 transactions a second on 2 cores during a payout, with a p99 within 3 s. [It had not](large-day.md#40000-a-second-at-25-million).
A sender waits up to 2 s for the slot, so nearly every block of 80,000 must execute in 900 ms. A slower block also lowers the node's capacity, and those who are then refused wait for 10 s.

Here the node had two cores that nothing else used. It shared its memory and last cache with 24 overloaded cores, in a virtual machine on a Zen 5.
Version 0.4.0 took 650 to 1,200 ms for most blocks. A call graph during the payout gave these processor times for one block:

| Part | About, ms | Of which |
| --- | --- | --- |
| writing 150,000 accounts, on both cores | 640 | a third fetches their chunks, and 16 ms sort the addresses |
| 8,000 calls, on one core | 210 | 55 ms find rows, and 45 keep the sets of keys by which effort is counted |
| reading the senders | 25 | |

The hottest lines wait for memory. A lookup in the packs' index is one probe of a hash table, yet it took half as long as reading the chunk from the system's file cache. That pointed at the table of pages.

## The changes

- **Huge pages, once the state's files take 4 GiB.** The allocator can only be told at its start to ask for them. So it now always asks, and the program has the system refuse, unless it is a node with such a state.
  The benchmarks in `examples/` do not refuse, so compare them with their earlier figures under `MIMALLOC_ALLOW_THP=0`.
- **The second core fetches the recipients' rows while the first runs the calls.** An earlier trial on an overloaded machine had shown nothing.
- **Keys lie inside the sets that count effort,** and members' addresses are copied once before they are sorted.
