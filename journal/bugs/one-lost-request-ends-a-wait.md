# F127: one lost request ended a wait

**Found by** an independent, model-run test of the clients and the network.

**How it showed.** One request that a relay swallowed ended a Rust wait as "unknown" after 30 s, whatever its time-out.

**Cause.** A request's time-out equals the patience, so there was no time left to retry.

**Fix.** A shorter time-out would fail lookups in old blocks, which may take 20 s. So a small request that has had no answer for
10 s is made on a second connection too, and the first answer counts. A submission that was doubled is in doubt from then on.

**Test.** `a_request_that_is_swallowed_is_made_again` in `crates/client/tests/silence.rs`.

**Cost, and what is left.** A node that takes over 10 s gets a request twice. Views, simulations and bodies over 16 KiB are not
doubled.
