# F332: a near seed without blocks starved a follower

An independent, model-run test of recent fixes found it. The fix of F293 had caused it.

**How it showed.** After a halt a follower stayed unready for all of 90 s, though its producer was back and in reach. Another of its seeds was 10 ms nearer, and cut off.

**Cause.** It dialled all its seeds at once and asked the first to answer. A dial that ended during that request was not followed up, so the nearest seed took every turn.

**Fix.** It remembers those seeds, and asks each one that says it has blocks as soon as the request has ended.

**Cost.** None.

**Tests.** `crates/sim/tests/cluster/seeds.rs`, and `tests/regression/run F332`. The script is a race: on a loaded machine it failed in one of three runs without the fix, and in none of three with it.
