# F193: moved and corrected members lose their vote

An independent, model-run test of the treasury's upgrade found it.

**How it shows.** A member whom 0.1.0 both moved and corrected, in three steps or more, can lose their vote in a ballot that is still open, and older rows of their statement. They were paid rightly.

**Cause, as far as known.** `contracts/treasury-core/src/past.rs` goes back by one id only, and 0.1.0 replaced its record of a correction at the next departure.

**Test.** `known-bugs/cases/upgrade/moved_and_corrected_loses_vote.py`, which `known-bugs/run F193` runs.

It is open, as there has been no time to try a fix.
