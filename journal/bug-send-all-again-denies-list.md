# F172: a repeated `send_all` denies a paid list

An independent, model-run test of the clients and sheets found it.

**How it shows.** Rust's `send_all`, run again while its node is down, gives an error that says that nothing can take effect, and the list is paid.

**Cause, as far as known.** `crates/client/src/wait.rs` makes its first request before it asks what is already abroad.

**Test.** `known-bugs/cases/connectors/send_all_again_denies_list.py`, which `known-bugs/run F172` runs.

It is open, as there has been no time to try a fix.
