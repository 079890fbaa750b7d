# F363: a thin link and a wrong clock refuse a vote

**Found by** an independent, model-run test of the changes to the commands.

**How it showed.** At 100 kbit/s, with a clock 60 s slow, every vote failed with "the node was slow", and nothing was sent.

**Cause.** The fix of F320 takes the chain's time from `/v1/activity`, whose 128 blocks must come within the 2 s that a vote's reads may take.

**Fix.** `/v1/activity` takes a `limit`, and both clients ask for one block. The reply is dated as before. An earlier release's node ignores the limit.

**Test.** `the_activity_can_be_limited_to_the_latest_block` in `crates/cli/tests/nodes/api/client.rs`, its like in `web/test/client.test.ts`, and `tests/regression/run F363`.
