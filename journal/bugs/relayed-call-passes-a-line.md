# F1721: a call through another contract passes a line

**Found by** looking for the mistake of [F1217](settlement-passes-a-timely-bid.md) elsewhere.

**How it showed.** A bid waited in the line of a callable auction. A later call settled that auction through another contract, and found no bid.

**Cause.** A callee runs at once unless it is locked, whatever waits in its line.

**Open.** Rules 5 do what rules 4 did. A settlement can refuse callers that are contracts, and then passes no timely bid.

**Tried.** A call waited for its callee's earlier calls. That let any flood make timely bids late. Then it was told the time of the line's first call, so that it was not due. That made [late bids timely](late-relayed-bid-counts.md).
[No choice is free of all three faults](../blocked-calls.md#what-can-hold-together).

**Test.** `tests/regression/run F1721`, which is expected to fail.
