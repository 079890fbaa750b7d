# F156: a slow clock keeps the earlier vote

An independent, model-run test of the clients and sheets found it.

**How it shows.** With a clock that is a few seconds off, a vote that corrects another within one slot can fail.

**Cause, as far as known.** `crates/treasury/src/dating.rs` and `web/client/dating.ts` give the slower of two commands the earlier date.

**Test.** `known-bugs/cases/connectors/slow_clock_keeps_earlier_vote.py`, which `known-bugs/run F156` runs.

It is open, as there has been no time to try a fix.
