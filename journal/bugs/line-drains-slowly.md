# F168: a line of scattered writes drains slowly

**Found by** an independent, model-run test of the upgrade and the engine. 50,000 waiting calls that each change eight of a million balances took 17 blocks.
The promise is 15, and release 0.2.0 took 4.

**Cause.** The fix of F40 lets a block's helpings make 62 MB, and counted a bucket by its weight, in which an entry is at least 128 bytes. A bucket of balances is under half of that.

**Fix, in part.** Every chunk counts its true size, which follows from its content too. The line now takes 10 blocks. The bound on memory and its tests are unchanged.

**Tests.** `the_sizes_on_a_path_are_those_of_the_chunks_that_prove_its_key` in `crates/state/tests/state/reader.rs`, and `tests/regression/run F168`.

**Cost.** None was found.

**What is open.** With rows of 200 bytes the buckets really are full, and `--large` takes 19 blocks. Two promises conflict there. Any 50,000 calls of 70 units can copy 2.9 GB,
which in 15 blocks is 190 MB each: three quarters of what an ordinary disk writes meanwhile, and half of all the changed state that a node may hold.
An allowance that quiet blocks save up would lower the mean and not that peak, which is what killed nodes in F40. Smaller buckets would be another format of the state.
