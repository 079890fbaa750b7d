# F1721: a call through another contract passes a line

**Found by** looking for the mistake of [F1217](settlement-passes-a-timely-bid.md) elsewhere.

**How it showed.** A bid waited in the line of a callable auction. A later call settled that auction through another contract, and found no bid.

**Cause.** A callee runs at once unless it is locked, whatever waits in its line.

**Fix.** None yet. A caller could wait for its callee's earlier calls, as it [waits for an upgrade](../blocked-calls.md). But a stranger could then make every bid that pays in some token late, by filling that token's line.
A contract whose calls must keep their order should not be callable.

**Test.** `known-bugs/run F1721`, which is expected to fail.
