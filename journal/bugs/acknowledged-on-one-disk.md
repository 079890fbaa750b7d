# F3: acknowledged on one disk

The project's own records admitted it.

**How it shows.** An acknowledged transfer, or a call to an unlocked contract, rests on one disk until its batch spreads.

**Cause.** A node acknowledges once its own inbox is synced. See [second-holders.md](../second-holders.md).

**No fix keeps the other promises.** A node that is cut off is promised to take transfers and cancels. It can reach no other disk, so whatever it acknowledges then is on its own alone. It must either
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

**Tests.** `tests/regression/run F3` shows the loss. `what_a_cut_off_node_acknowledged_survives_a_power_cut_and_a_state_sync` in `crates/sim/tests/cluster/admission.rs` demands the acknowledgement that a fix would have to refuse.

**Since then** the acknowledgement gives its `holders`, both clients resend in `wait` too, and the loss is part of the fault model. See [What an acknowledgement promises](../what-an-acknowledgement-promises.md).

**Still open.** In 0.4.0 a case passed only because it accepted the loss if `holders` was 1. Its strict check is back, and is expected to fail.

[An unfinished fix](../../experiments/cut-off-acknowledgements/README.md) has a cut-off node store a transaction without acknowledging it.
