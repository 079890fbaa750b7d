# F182: a stalled vote from a fast clock wins

**Found by** an independent, model-run test of the clients.

**How it showed.** A vote from a clock that was a minute fast stalled on its way, and then replaced the member's later, final vote.

**Cause.** The fix of F155 bounded the date by the chain's time at the late reading, and not at the asking.

**Fix.** After a slow answer the chain's time at the asking is known only loosely. So nothing is then signed if the clock is outside that range, or if the vote that stands is inside it.

**Test.** The last three cases of `crates/treasury/tests/vote_dates.json`, which both clients are held to, and `tests/regression/run F182`.

**Cost, and what is left.** Over a link that takes over 2 s, a member needs a right clock, and must wait a few seconds between votes. A clock that is fast by less than the delay
still wins over a later vote that the slow node did not show.

**Since rules 4.** A vote names those that it replaces and carries no time, so nothing is left of this. See [Calls that carry their context](../calls-with-context.md).
