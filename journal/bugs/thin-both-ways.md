# F330: large calls choke a link that is thin both ways

An independent, model-run test of the core found it. It is the rest of [F25](waiting-calls-choke-a-thin-link.md), whose case narrows only the way up.

**How it shows.** A follower on 0.5 Mbit/s each way is offered 29 calls of 64 KB, which are 30 s of its link. After 90 s, 3 to 17 are not acknowledged, and it has left its upstream 15 to 22 times and is up to 25 blocks behind.
With a wide way down all are through in 36 s.

**Cause.** The feed brings each call back, and certificates queue behind it. `upstream_to_leave` takes that for a lagging or silent upstream. Each move sends the pool and the recent batches again,
and starts a new window, which has forgotten that the link is thin.

**Why it is open.** A change was written, but time ran out before it was compiled or run, and it was taken out. For 20 s after a slow flight in a halved window, it allowed every peer 4.5 s more of silence
and the upstream a lag of 20 s, and made no move to a better spare. That would slow the replacement of a dead upstream under load. A long crowd may also need the follower to send nothing more while it is behind.

**Test.** `tests/regression/run F330`.
