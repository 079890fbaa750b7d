# F194: a newcomer gets another's vote

An independent, model-run test of the treasury's upgrade found it.

**How it shows.** If 0.1.0 corrected and moved a member and gave their old id to a newcomer, whom 0.2.0 then moved, the newcomer has that member's vote in a ballot that is still open, and their rows. Close ballots before upgrading.

**Cause, as far as known.** That id has no `Past`, since `take_over` skips the dated departures of 0.2.0. `is_theirs` in `contracts/treasury-core/src/past.rs` then accepts a row at any address.

**Test.** `known-bugs/cases/upgrade/newcomer_gets_anothers_vote.py`, which `known-bugs/run F194` runs.

It is open, as there has been no time to try a fix.
