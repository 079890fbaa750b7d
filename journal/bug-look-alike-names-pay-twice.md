# F73: look-alike names pay twice

An independent, model-run test of the API, the clients and the commands found it.

**How it shows.** Names that differ only in case, look or spacing pay twice, for `transfer --id` and for dividends.

**Cause, as far as known.** `crates/treasury-types/src/name.rs` has no case folding or NFKC, and only folds runs of spaces.

**Test.** `known-bugs/cases/api/id_pays_twice.py`, `known-bugs/cases/treasury/lookalike_ids_pay_twice.py`, which `known-bugs/run F73` runs.

It is open, as there has been no time to try a fix.
