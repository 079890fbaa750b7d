# F146: stream misses a contract's payments

An independent, model-run test of the clients and the network found it.

**How it shows.** A stream of one `address` lists nothing when a contract pays that address. Read the account's history.

**Cause, as far as known.** `crates/node/src/http/feed.rs` indexes only the sender, the called contract and a plain transfer's recipient.

**Test.** `known-bugs/cases/clients/stream_misses_contract_payments.py`, which `known-bugs/run F146` runs.

It is open, as there has been no time to try a fix.
