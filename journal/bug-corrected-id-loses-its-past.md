# F102: corrected id loses its past

An independent, model-run test of what the project's own records admitted found it.

**How it shows.** A member whose id was corrected, and who then left or was moved, has no vote and no statement. Under 0.1.0 they had both.

**Cause, as far as known.** `contracts/ballots/src/votes.rs` does not find them, though the kept snapshots still hold the address.

**Test.** `known-bugs/cases/admitted/upgrade_corrected_id_loses_past.py`, which `known-bugs/run F102` runs.

It is open, as there has been no time to try a fix.
