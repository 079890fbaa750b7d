# F1073: failures' stacks fill the memory

**Found by** an independent, model-run test of the engine.

**How it showed.** 200,000 calls that trap 16 functions deep waited behind a lock. When it lifted, a producer with 1 GiB ran out of memory, and again at each start.

**Cause.** A stack may be as large as half its call's fuel pays for, and fuel for a module's size counts as no effort. Each receipt had its own copy of every name, a node held the receipts twice, and packing them for the log made up to three more copies.

**Fix.** Receipts are rules, so a stack cannot be shortened under rules 4. Three things bound it instead.

- A name is held once, and copies of a receipt share its stack. Decoding shares names through a cache of 16 MiB.
- The log writes and reads a large outcome a piece at a time. Its bytes are the same.
- A node stops extending a block whose receipts take 64 MiB. That also bounds a long line of plain calls. It is no rule, so the node still follows a leader that went further.

The index's caches now weigh failures too.

**Test.** Two tests of `heap::` in the ledger, `a_large_outcome_is_handed_over_in_small_parts_and_comes_back_exactly` in the store, and `tests/regression/run F1073`, whose peak is now 597 MB. `--longest` makes stacks of 4 KB, and peaks at 532 MB. With `--after-0.4.0`, that release dies first, the new binary takes over its home in the same memory, and 0.4.0 with no limit then runs every block again and must get the same roots and receipts.

**Wrong guesses.** Sharing alone seemed enough, and it did bring back one home. But the plain case still died twice, at allocations of 129 and 153 MB, until the log took the outcome in parts. Reading it whole then still killed a node of 900 MiB. Sharing whole stacks would cure only the script, since a contract can make every stack differ.

**Cost.** An outcome of over 15 MiB is packed twice, the second time under the log's lock. On the default genesis, extensions end at about 175,000 plain calls in a block.

**Left.** Rules 4 still let such a block write up to 4 KB for each call to disk, and a node that reads it from a sealed segment holds those packed bytes once. Only new rules can count them. A node of 1 GiB that also keeps the index by account runs each block twice, and in two runs of two it died once and came back at its next start. With 2 GiB it lived.
