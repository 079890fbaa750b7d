# F281: without finality the console took no vote, while the deadline ran out

**Found by** an independent, model-run test of the clients and connectors.

**How it showed.** A final quorum was lost between a block's last two votes. Blocks went on, so no deadline moved, but every page of the console showed only a refusal. The member with 90 of 100 shares could not vote.

**Cause.** The fix of [F75](final-at-one-producer.md) refused every read of a final state that is in doubt, even one that would take a stale answer. The TypeScript client also read a member's last vote from that state.

**Fix.** Once three blocks are not final, a read with no `max_age_ms` is served and marked stale, as at a node that is cut off. `prepareVote` reads the last vote from the confirmed state, on which the vote will run.

**Cost.** A program that sends no `max_age_ms` must look at the mark, as it must in a halt. Commands still refuse, and name `at=confirmed`.

**Tests.** `a_final_state_that_stays_in_doubt_is_stale…` in `crates/http/src/freshness.rs`, and `tests/regression/run F281`.
