# F100: sheet strands money

An independent, model-run test of the treasury, sheets and ballots found it.

**How it shows.** A sheet may give a member another treasury's register, and the dividend is stranded.

**Cause, as far as known.** `crates/treasury/src/import.rs` knows only its own treasury's contracts.

**Test.** `known-bugs/cases/treasury/sheet_strands_money.py`, which `known-bugs/run F100` runs.

It is open, as there has been no time to try a fix.
