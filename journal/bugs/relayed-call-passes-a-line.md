# F1721: a call through another contract passes a line

**Found by** looking for the mistake of [F1217](settlement-passes-a-timely-bid.md) elsewhere.

**How it showed.** A bid waited in the line of a callable auction. A later call settled that auction through another contract, and found no bid.

**Cause.** A callee runs at once unless it is locked, whatever waits in its line.

**Fix.** Under rules 5 a call waits for its callee's earlier calls, and keeps its place in both contracts meanwhile. See [Waiting for a callee](../blocked-calls.md), which has the cost.

**Test.** `calls::order` in the ledger, and `known-bugs/run F1721`.
