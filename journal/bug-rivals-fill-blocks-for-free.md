# F117: rivals fill blocks for free

An independent, model-run test of the core found it.

**How it shows.** Transactions that share one nonce fill blocks and disks almost for free, and crowd other people's out.

**Cause, as far as known.** `crates/replica/src/inbox/admit.rs` takes any number of transactions for one nonce, and `crates/ledger/src/transactions.rs` lets the losers pay nothing.

**Test.** `known-bugs/cases/core/rivals_fill_blocks.py`, which `known-bugs/run F117` runs.

It is open, as there has been no time to try a fix.
