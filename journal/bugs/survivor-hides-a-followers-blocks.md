# F331: a surviving producer hid a follower's blocks from a restore

An independent, model-run test of recent fixes found it.

**How it showed.** One producer went down a block early and kept its disk. The others were restored with `--trust-disk` beside it and a running follower. In 2 of 32 restores they went on without a final payment that the follower held.

**Cause.** A follower dialled all its seeds in each turn only while it had no way to any producer, and the survivor was such a way. It was back to one seed a turn, and restored producers wait for two turns.

**Fix.** It dials them all for as long as it has no upstream.

**Cost.** In a long halt every follower dials its unlinked seeds every 4 to 8 heartbeats, also one that can reach a producer.

**Tests.** `crates/sim/tests/cluster/seeds.rs`, and `tests/regression/run F331`.
