# F158: a column of money is refused

An independent, model-run test of the clients and sheets found it.

**How it shows.** A sheet with a column of money after the shares can be refused, and so can the treasury's own export.

**Cause, as far as known.** `crates/treasury/src/sheet/split.rs` takes no number with decimals as evidence of a column.

**Test.** `known-bugs/cases/connectors/money_column_refused.py`, which `known-bugs/run F158` runs.

It is open, as there has been no time to try a fix.
