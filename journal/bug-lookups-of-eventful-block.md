# F170: lookups of an eventful block kill a node

An independent, model-run test of the upgrade and the engine found it.

**How it shows.** Four lookups at once of a transaction in a block with very many events can run a node out of memory.

**Cause, as far as known.** `crates/node/src/history/snapshot.rs` decodes the block's whole outcome for each request, outside the requests' budget.

**Test.** `known-bugs/cases/upgrade/lookups_of_eventful_block.py`, which `known-bugs/run F170` runs.

It is open, as there has been no time to try a fix.
