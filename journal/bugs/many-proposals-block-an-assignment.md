# F2460: many proposals block an assignment

**Found by** an independent, model-run test of assigned refunds.

**How it showed.** `bank assign` is sent and runs out of units once the fund has over 200 proposals.

An assignment reads every proposal of the board's term, at about 9 units each, but prepays 2,000. Its trial
has 5,000, so it passes. Here a clerk has proposed 260 small payments. With --control there are 20.

**Cause.** contracts/fund/src/lib.rs assign_cash_out reads every proposal of the term (about 9 units each; by reading, lapsed ones too), also for a request that is in no run. The command prepays units::PROPOSAL (2,000), and its trial has 5,000. A clerk can make the proposals.

**Fix.** The mechanism is gone: [changes of identity are stated](../stated-identity.md).

**Test.** [`treasury/many_proposals_block_an_assignment`](../../tests/regression/cases/treasury/many_proposals_block_an_assignment.py).
