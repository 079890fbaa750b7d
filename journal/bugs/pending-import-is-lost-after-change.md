# F1380: after a change of parameters, a pending import cannot be approved

**Found by** an independent, model-run test of changes to a running chain.

**How it showed.** The approver was told that the published rows were not those of the proposal.

**Cause.** That of F1046: the rows were cut by today's `step_units`.

**Fix.** The published chunks give the least first run that cuts them so. The plan must still be the very action.

**Test.** `tests/regression/run F1380`, and `a_packed_plan_and_its_approver_give_the_plain_plans_rows_chunks_and_refusals`.

**Cost.** None. An import that is half loaded across such a change still needs new approvals for its rest.
