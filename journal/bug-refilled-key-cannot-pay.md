# F148: a refilled key is told that it cannot pay

An independent, model-run test of clients' records under faults found it.

**How it shows.** A node that is a block behind refuses a key as `cannot_pay` when that block has freed what its pending transactions had reserved.

**Cause, as far as known.** `crates/node/src/http/submit/funds.rs` compares balances, and ignores the reserve.

**Test.** `known-bugs/cases/record/refilled_key_cannot_pay.py`, which `known-bugs/run F148` runs.

It is open, as there has been no time to try a fix.
