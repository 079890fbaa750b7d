# F161: a stale status backdates a vote

An independent, model-run test of the clients and sheets found it.

**How it shows.** Behind a balancer, a vote can be dated by a node that is behind, so that an earlier one replaces it.

**Cause, as far as known.** Both clients take the chain's time from `/v1/status`, which any node serves whatever its age.

**Test.** `known-bugs/cases/connectors/stale_status_backdates_vote.py`, which `known-bugs/run F161` runs.

It is open, as there has been no time to try a fix.
