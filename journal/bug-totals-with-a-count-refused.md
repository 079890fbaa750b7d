# F164: a row of totals with a count is refused

An independent, model-run test of the clients and sheets found it.

**How it shows.** A row of totals whose formulas count the members, and have no computed result, stops a workbook.

**Cause, as far as known.** `crates/treasury/src/sheet/members.rs` checks the id before it asks whether the row is one of totals.

**Test.** `known-bugs/cases/connectors/totals_with_a_count_refused.py`, which `known-bugs/run F164` runs.

It is open, as there has been no time to try a fix.
