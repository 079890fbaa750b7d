# F141: iterator's depth is not priced

An independent, model-run test of the core found it.

**How it shows.** One cheap long call that iterates over a crafted snapshot slows every block, and 100 short ones stop the chain for minutes.

**Cause, as far as known.** `iter_next` in `crates/ledger/src/stores.rs` pays for no depth after an iterator's first entry.

**Test.** `known-bugs/cases/core/deep_reads_stall_blocks.py --iterator`, which `known-bugs/run F141` runs.

It is open, as there has been no time to try a fix.
