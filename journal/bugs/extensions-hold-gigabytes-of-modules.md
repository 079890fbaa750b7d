# F1072: extensions hold gigabytes of modules

**Found by** an independent, model-run test of the engine.

**How it showed.** A stranger with 6 coins sent calls that each asked twenty large contracts for a view. A producer with 2 GiB ran out of memory, and again after each start.

**Cause.** A block holds the modules that it has paid to load, up to ten of 16 MB. A node keeps the block as it stood after each of up to 24 extensions, and each copy held its own ten.

**Fix.** A block lets go of its modules at the end of each helping, and keeps only the hashes by which effort is counted. It holds a module again when it next uses it. No root or receipt changes.

**Test.** `heap::extensions_that_are_kept_hold_no_modules` in the ledger, and `tests/regression/run F1072`, whose peak is now 633 MB. With `--after-0.4.0`, that release dies first, the new binary takes over its home in the same memory, and 0.4.0 with no limit then runs every block again and must get the same roots and receipts.

**Wrong guesses.** Holding no module at all looks simpler. But the cache may evict one that the block has paid for, and every call of it would then load it again for no effort.

**Cost.** A helping, or the new calls, may load up to 2.5 MB of code again that the cache has evicted. No effort counts that, and by the rate of loading it takes 260 ms at worst. It needs more loaded code than the cache's 256 MiB.
