# F119: top-ups delay a payout

An independent, model-run test of the core found it.

**How it shows.** A stranger's useless top-ups hold up the start of a reserved payout for 5 to 8 blocks.

**Cause, as far as known.** They fill the one urgent queue, and `crates/replica/src/inbox/admit.rs` then treats the board's call as an ordinary one.

**Test.** `known-bugs/cases/core/flood_delays_payout.py`, which `known-bugs/run F119` runs.

It is open, as there has been no time to try a fix.
