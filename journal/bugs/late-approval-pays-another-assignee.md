# F2457: late approval pays another assignee

**Found by** an independent, model-run test of assigned refunds.

**How it showed.** An approval of a return that was assigned to Ada still counts after it is assigned to Ben.

Ada's returned payment is in doubt, since her old key has stood in Ben's row. Ann assigns it to Ada and
proposes it. Bob reads "for ada" and approves, through a follower that goes down before it passes that on.
Ann assigns it to Ben and proposes it again, which gives the same proposal id on the same basis. The follower
returns, and Bob's approval pays Ben. With --control Ann proposes it again under another id.

**Cause.** contracts/fund/src/lib.rs assign_cash_out only removes the recorded proposal (drop_futile). The order, the proposal's id and the Basis do not depend on the assignment, so once the assigning officer proposes it again, an approval that was signed for the old assignee (or an id that was read before) counts. One officer thus redirects a return. Nothing records, as REVOKED does, that earlier approvals are void.

**Fix.** The mechanism is gone: [changes of identity are stated](../stated-identity.md).

**Test.** [`treasury/late_approval_pays_another_assignee`](../../tests/regression/cases/treasury/late_approval_pays_another_assignee.py).
