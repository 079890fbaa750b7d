# F1721: a call through another contract passes a line

**Found by** looking for the mistake of [F1217](settlement-passes-a-timely-bid.md) elsewhere.

**How it showed.** A bid waited in the line of a callable auction. A later call settled that auction through another contract, and found no bid.

**Cause.** A callee runs at once unless it is locked, whatever waits in its line.

**Open.** Under rules 5 the callee is told the time of its line's first call, so a settlement that goes by `held_ms` is not due while a timely bid waits. One that goes by no deadline still passes the bid.

**Tried.** A call waited for its callee's earlier calls. That let any flood make timely bids late, and [was undone](../blocked-calls.md).

**Test.** `known-bugs/run F1721`, which is expected to fail. `calls::order::a_relayed_settlement_is_not_due_while_a_timely_bid_waits` in the ledger shows the part that is fixed.
