# F95: vote counts for another

An independent, model-run test of edge cases found it.

**How it shows.** A waiting vote counts for another member, after their addresses are swapped and both are moved.

**Cause, as far as known.** `contracts/ballots/src/votes.rs` finds the member by who last had the key.

**Test.** `known-bugs/cases/edges/vote_for_another.py`, which `known-bugs/run F95` runs.

It is open, as there has been no time to try a fix.
