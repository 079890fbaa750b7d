# F116: deep accounts slow blocks

An independent, model-run test of the core found it.

**How it shows.** After 20 coins of dust at chosen addresses, plain transfers make blocks take over two slots.

**Cause, as far as known.** The accounts' trie is keyed by the raw address, in `crates/ledger/src/rows.rs`, and weight and effort ignore its depth.

**Test.** `known-bugs/cases/core/deep_accounts.py`, which `known-bugs/run F116` runs.

It is open, as there has been no time to try a fix.
