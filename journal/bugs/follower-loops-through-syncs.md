# F19: follower loops through syncs

The project's own records admitted it.

**How it showed.** A follower went round between a state sync, sending old transactions again and leaving its upstream. Seed 21901 failed.

**Cause.** Blocks take transactions with a used nonce at 1/64 of their weight. The follower judged its upstream by the oldest *record* of its inbox, which stays until the last of many has gone. So it left an honest upstream,
fell behind, jumped over the blocks that held its repeats, and began again.

**Fix.** Each such transaction that a block takes counts as headway. Leaving them out of the wait altogether would have let an upstream keep them back for ever.

**Tests.** `a_follower_stays_with_an_upstream_that_takes_its_used_nonces_slowly` in `crates/sim/tests/cluster/halts.rs`, and `tests/regression/run F19`.

**Cost.** An upstream that lets those through one by one can delay a follower's other transactions until they are gone.
