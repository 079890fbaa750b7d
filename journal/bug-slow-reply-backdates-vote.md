# F155: a slow reply backdates a vote

An independent, model-run test of the clients and sheets found it.

**How it shows.** One slow reply backdates a vote, so that an earlier one replaces it.

**Cause, as far as known.** `crates/treasury/src/dating.rs` and `web/client/dating.ts` take a reply's way back off the chain's time.

**Test.** `known-bugs/cases/connectors/slow_reply_backdates_vote.py`, which `known-bugs/run F155` runs.

It is open, as there has been no time to try a fix.
