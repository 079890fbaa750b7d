# F169: many cancels lose to their targets

**Found by** an independent, model-run test of clients' records under faults.

**How it shows.** When thousands of transactions are cancelled at once, in a halt or under overload, accepted cancels lose to targets that the same leader holds.

**Cause.** A cancel weighs five times its target, urgent batches have an eighth of a block, and a leader never holds a target back. Cancels past a quarter of a block become ordinary.

**Test.** `known-bugs/cases/record/many_cancels_lose.py`, which `known-bugs/run F169` runs.

It is open, and no fix has been tried. A leader could leave out a batch while it holds a cancel for it that does not fit. But a batch has many senders' transactions, so one cheap cancel
would delay them all, and a cancel that is still in the outbox would not count.
