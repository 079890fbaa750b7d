# F186: `cannot_pay` after a block is paid

An independent, model-run test of the clients found it.

**How it shows.** Behind a proxy that repeats requests, a stored transfer can be refused as `cannot_pay` and be paid later, if a block spends the money between the two tries. A rerun of `transfer` does not pay twice.

**Cause, as far as known.** Clients take a shortage that every node would see as certain.

**Test.** `known-bugs/cases/connectors/cannot_pay_after_a_block_is_paid.py`, which `known-bugs/run F186` runs.

It is open, as there has been no time to try a fix.
