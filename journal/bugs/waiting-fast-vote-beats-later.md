# F265: a waiting vote from a fast clock beat a later one

**Found by** an independent, model-run test of the clients and the treasury.

**How it showed.** While the ballots were locked, a vote from a fast clock beat its member's next vote if that followed within two slots.

**Cause.** The command and the TypeScript client dated a vote after the one that stands, and only counted those that wait.

**Fix.** Both read the dates of the waiting votes, and then the one that stands, so that none is missed as it lands.

**Test.** `a_vote_is_dated_after_one_from_a_fast_clock_that_still_waits` in `crates/cli/tests/nodes/treasury/reruns.rs`, its like in
`web/test/voting.test.ts`, and `tests/regression/run F265`.

**Cost.** One more round trip before a vote, and two while another waits.
