# F9: old approvals pay

The project's own records admitted it.

**How it shows.** One officer pays a cancelled dividend. Two approvals pay where three were needed.

**Cause, as far as known.** `crates/ledger/src/upgrade/approvals.rs` keeps approvals that should have lapsed.

**Test.** `known-bugs/cases/admitted/upgrade_cancelled_payout_pays.py`, `known-bugs/cases/admitted/upgrade_lowered_threshold_pays.py`, which `known-bugs/run F9` runs.

It is open, as there has been no time to try a fix.
