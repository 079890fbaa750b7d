# F126: balances could not be read behind a balancer

**Found by** an independent, model-run test of the clients and the network.

**How it showed.** The Rust client's `balances` of 400,000 addresses began again for 30 s behind a round-robin balancer, and
failed.

**Cause.** It needs many requests at one height, and only the first node holds that state. Each miss threw all away.

**Fix.** A request that misses is repeated, up to 64 times, until the balancer picks that node again.

**Test.** `crates/client/tests/balances.rs`.

**Cost, and what is left.** Behind a balancer of N nodes the addresses are sent about N times. After a fork, 64 requests are
wasted before it begins again.
