# F165: any legacy byte groups digits

An independent, model-run test of the clients and sheets found it.

**How it shows.** In Windows-1252, `1–100` loads as 1,100 shares.

**Cause, as far as known.** `crates/treasury/src/sheet/shares.rs` takes any byte that is not UTF-8 as a separator.

**Test.** `known-bugs/cases/connectors/any_legacy_byte_groups_digits.py`, which `known-bugs/run F165` runs.

It is open, as there has been no time to try a fix.
