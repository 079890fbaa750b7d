# F3: acknowledged on one disk

The project's own records admitted it.

**How it shows.** An acknowledged transfer, or a call to an unlocked contract, rests on one disk until its batch spreads.

**Cause.** A node acknowledges once its own inbox is synced. See [second-holders.md](../second-holders.md).

**No fix kept the other promises.** A node that was cut off was promised to take transfers and cancels. It can reach no other disk, so whatever it acknowledges then is on its own alone. It must either
refuse, or depend on that disk. The script is that very case: the follower is the only node that runs.

**What was tried, and undone.** Every acknowledgement waited for a keeper, as a call to a locked contract does, and stood on one disk only if no peer was heard or none took it in 4 s.
The default workload bears that. These are single runs of `scenarios/transfers.toml` for 20 s, with four producers on one loaded machine:

| | Mean admission | Median wait | Cores of a node | A node sends |
| --- | --- | --- | --- | --- |
| one disk | 11 ms | 1,167 ms | 0.10 | 194 kB/s |
| two | 30 ms | 1,195 ms | 0.16 | 280 kB/s |

Overload and ordinary links do not. Two of the four tests in `crates/sim/tests/overload.rs` failed, and four of the nine in `links.rs`: the copies pass by flow control, an import through a busy node was not all taken,
and transactions were sent twice. A node that had just been cut off also answered only once it knew that. That was worse than a window of under a slot, in which a sender keeps the signed bytes and sends them again, as both clients do.

**What is left to try.** No second copy: the node that gets a batch or a forwarded list anyway stores it, and its receipt releases the acknowledgement. That stays within flow control, but a producer would have to seal for every request.

**What narrows it.** A follower's transactions now leave it in a halt, when it has no place, and at any signal that stops it (F78, F144, F56).

**Tests.** `tests/regression/run F3`, and `a_node_that_knows_that_it_is_cut_off_acknowledges_no_transfer_and_sends_it_on_its_return` in `crates/sim/tests/cluster/admission.rs`.

**Since then** the acknowledgement gives its `holders`, both clients resend in `wait` too, and the loss is part of the fault model. See [What an acknowledgement promises](../what-an-acknowledgement-promises.md).

**Fix.** The promise that a cut-off node acknowledges was given up. A producer that hears no other, or a follower with no way to a producer, stores the transaction and sends it on its return, but answers `unknown` with the code `in_doubt`.
The design said `not_ready`, which would have been wrong, since it tells clients that nothing was stored. A first try did the same for cancels. They are still acknowledged, since that never promises that one arrives in time, and people cancel in halts.

**The case changed.** It sent at the instant of the producer's death, and so raced with the follower's noticing: it passed once and failed once. Now it waits until the follower has no upstream.
The moment before that is in [the fault model](../../docs/internals/consensus.md#fault-model).
