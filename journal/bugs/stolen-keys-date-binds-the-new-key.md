# F371: a stolen key's date binds the member's new key

**Found by** an independent, model-run test of the clients and the treasury.

**How it showed.** The old key voted with the highest date, and the officers moved the member. In the console she could not vote at all, and the thief's choice was counted. With the command her first vote took that date, and could never be changed.

**Cause.** The contract compares only one key's dates, but its view `last_cast_ms` gave the standing vote's date whichever key had cast it, and both clients date a vote past that.

**Fix.** Asked by address, the view gives only that key's date.

**Test.** `a_stolen_key_cannot_cast_a_vote_that_the_new_key_cannot_replace` in `crates/treasury/tests/sandbox/ballots.rs`, which failed without the fix, and `tests/regression/run F371`.

**Cost, and what is left.** No cost. A key that has itself voted with the highest date cannot change that vote. The remedy is a `move`.
