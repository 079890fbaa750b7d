# F157: `cannot_pay` behind a balancer is paid

An independent, model-run test of the clients and sheets found it.

**How it shows.** Behind a balancer that repeats requests, a stored transfer can be reported as `cannot_pay`, and its rerun pays again.

**Cause, as far as known.** Both clients take `cannot_pay` as certain, though it depends on one node's pool.

**Test.** `known-bugs/cases/connectors/balancer_cannot_pay_is_paid.py`, which `known-bugs/run F157` runs.

It is open, as there has been no time to try a fix.
