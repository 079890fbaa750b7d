# F169: many cancels lose to their targets

An independent, model-run test of clients' records under faults found it.

**How it shows.** When thousands of transactions are cancelled at once, in a halt or under overload, accepted cancels can lose to targets that the same leader holds.

**Cause, as far as known.** A cancel weighs five times its target, urgent batches have an eighth of a block, and a leader never holds a target back.

**Test.** `known-bugs/cases/record/many_cancels_lose.py`, which `known-bugs/run F169` runs.

It is open, as there has been no time to try a fix.
