# F126: balances behind a balancer

An independent, model-run test of the clients and the network found it.

**How it shows.** The Rust client's `balances` of very many addresses fails behind a round-robin balancer. Ask one node.

**Cause, as far as known.** `crates/client/src/reads.rs` needs many requests at one height, and only the first node holds that state.

**Test.** `known-bugs/cases/clients/balances_behind_balancer.py`, which `known-bugs/run F126` runs.

It is open, as there has been no time to try a fix.
