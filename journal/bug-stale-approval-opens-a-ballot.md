# F104: stale approval opens a ballot

An independent, model-run test of what the project's own records admitted found it.

**How it shows.** An approval to open a ballot outlives an import.

**Cause, as far as known.** `contracts/treasury-core/src/approvals.rs` does not lapse an opening that 0.1.0 recorded.

**Test.** `known-bugs/cases/admitted/upgrade_stale_ballot_approval.py`, which `known-bugs/run F104` runs.

It is open, as there has been no time to try a fix.
