# F42: one free view or simulation ran a node out of memory

**Found by** two independent, model-run tests: of the ledger and the VM, and of the API.

**How it showed.** One unsigned request killed a node that had 2 GiB. One contract wrote deep keys and kept a snapshot after each.
Another wrote values of 8 KiB in a loop.

**Cause.** A run was bounded only in units. What it writes is never saved, so all of it stays in memory, and a kept snapshot holds
every chunk that the next write replaces. The list of keys that a run has looked up grew too, by 8 bytes a lookup.

**Fix.** The run writes to a *metered* tree, whose dirty chunks are counted apart from the store's. That is the memory which it really
holds, so a key that is written a million times counts once. The run is cut every 250 units, and asks the node for that memory. One
run gets 256 MiB, and 413 past that. All together get 320 MiB, and 429 past that. Runs also do not count towards a checkpoint, which
could not have freed their chunks.

**Tests.** `memory::a_run_is_refused_by_the_memory_that_it_holds_and_not_by_what_it_has_written`, which failed before the fix, and
`each_request_and_all_together_are_bounded_and_small_ones_always_pass`. The cases that showed it peaked at 291 and 312 MB.

A dry run of a dividend to 400,000 members raised the node's peak memory by 7 MB. A run that only makes payments stayed at 33 MB through all its
40 million units. No dry run was tried with 10 million members.

**A first idea that would not do** was to check once a block's worth of units. By the prices, 10,000 units can make over 400 MB.

**Cost.** Writes are put into the tree every 250 units, not at the end. A simulation of 400,000 scattered writes takes 1.8 to 2.2 s, against
0.6 to 0.65 s before (three runs each, dev profile, a shared machine). It gives the same units and blocks. A call that writes more than 256 MiB
cannot be simulated, and needs `--max-units`.

**Left.** A run can pass its grant by what 250 units make, about 11 MB by the prices. An audit's rerun of a call has no bound on memory.

**Since then.** The fix of F171 bounds an audit's rerun. `no_such_mix_takes_a_dry_run_past_its_budget` in `crates/ledger/tests/ledger/memory.rs` counts what generated calls really allocate. It fails if a run reports half of that.
