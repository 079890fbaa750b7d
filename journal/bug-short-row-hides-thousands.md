# F166: a short row hides thousands

An independent, model-run test of the clients and sheets found it.

**How it shows.** An unquoted `1,200` loads as 1 share if its row leaves out the last cell.

**Cause, as far as known.** `crates/treasury/src/sheet/split.rs` takes the next cell for its column.

**Test.** `known-bugs/cases/connectors/short_row_hides_thousands.py`, which `known-bugs/run F166` runs.

It is open, as there has been no time to try a fix.
