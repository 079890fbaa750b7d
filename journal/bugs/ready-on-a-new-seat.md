# F852: a follower that got a seat stayed ready, though it was behind

**Found by** the simulator's seed 3,000,398: "node 3 is ready at block 23, though 25 was final before it started".

**Cause.** A follower is ready on its upstream's word, and that upstream may lag. A producer is ready only once it has heard from the others and caught up. This node had restarted as a follower, and learned from a
handover that it had a seat. It kept its readiness as it changed its role.

**Fix.** A node that gets a seat is not ready until it has earned that as a producer.

**Test.** The seed, in `crates/sim/tests/sim/seeds.rs`.

**Cost.** A newcomer answers `not_ready` until its new links are up and the producers have answered it.
