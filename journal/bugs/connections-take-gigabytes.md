# F35: connections take gigabytes

The project's own records admitted it.

**How it shows.** 20,000 API connections can take 2.2 GB, and a 4 MiB message can swell to tens of MB before it is refused.

**Cause.** A connection's read buffer grew with its longest head or largest read, past 64 KiB, and stayed so. See [connections.md](../connections.md).

**Fix.** Only 512 connections may have such a buffer. The others read 4 KiB at a time, and a head of theirs waits past 8 KiB. A lower limit on
headers was the other option, and would break a documented one.

**The swelling.** 4 MiB of empty strings in an action took 57 MB before it was refused, since an action is parsed as a tree. A transaction's JSON values are now counted
first, which costs a list two more passes over its text. The same size of borsh took 11 MB at most. Messages between nodes were not tried.

**Test.** `a_transaction_of_countless_values_is_refused_before_it_is_parsed` in `crates/cli/tests/nodes/api/refusals.rs`, `tests/regression/cases/api/connections_take_gigabytes.py`, and the test in `crates/http/src/read_limit.rs`.

**Cost, and what is left.** 6,000 connections with unfinished heads of 60 KB take 28 KB each, against 73 before.
A crowd that holds all 512 places keeps out requests with over 8 KiB of headers. Each connection may still hold a
body and a reply of 16 KiB outside the budgets. The cost in speed was not measured.
