# F10: waiting vote lost in the upgrade

The project's own records admitted it.

**How it shows.** A waiting vote fails if its member was moved, and the result flips.

**Cause, as far as known.** `contracts/ballots/src/votes.rs` cannot tell that the vote was held before a move that 0.1.0 made.

**Test.** `known-bugs/cases/admitted/upgrade_waiting_vote_lost.py`, which `known-bugs/run F10` runs.

It is open, as there has been no time to try a fix.
