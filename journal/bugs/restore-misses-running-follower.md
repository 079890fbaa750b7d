# F293: restored producers began at block 0 beside a running follower

An independent, model-run test of the operators' tools found it.

**How it showed.** With 5 of 9 producers back, about one restore in five went on without the follower that held the backup, and final payments were gone.

**Cause.** The producers wait for two of a follower's turns, but it dialled one seed in each, which could be down.

**Fix.** A follower that has failed eight times, and has no upstream, dials all its seeds in each turn and waits for none.

**Cost.** In a long halt such a follower makes as many dials as it has seeds, every 4 to 8 heartbeats. One of its seeds must still be a restored producer.

**Test.** `a_follower_finds_the_restored_producers_among_many_seeds_that_are_gone` in `crates/sim/tests/cluster/restored_followers.rs`.
