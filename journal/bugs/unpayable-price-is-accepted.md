# F1529: a price that nobody can pay is accepted

**Found by** the project's own records, which admitted it.

**How it showed.** One unit came to cost more than all the chain's money, with no question, and the richest key could not pay.

**Cause.** Nothing compares a new price with the old one, or with the money that exists.

**Fix.** None yet.

**Test.** `known-bugs/run F1529`, which is expected to fail.
