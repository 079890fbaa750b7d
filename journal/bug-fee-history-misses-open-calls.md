# F84: fee history misses open calls

An independent, model-run test of consensus, storage, catching up and followers found it.

**How it shows.** The fee account's history does not add up while calls are open.

**Cause, as far as known.** `crates/node/src/history/accounts/entries.rs` books a call's fee for its size only when the call ends.

**Test.** `known-bugs/cases/replica/fee_history_misses_open_calls.py`, which `known-bugs/run F84` runs.

It is open, as there has been no time to try a fix.
