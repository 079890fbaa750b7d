# F3250: A correction that lands after a ballot's end turns its result

**Found by** a model-run test of 0.6.0.

**How it showed.** A correction of 1,500 rows began before the close and landed after it. The tally struck out a vote that had counted at the end.

**Cause.** The register dated the denial by the start of its call.

**Fix.** Under rules 7 it is dated by its landing. On rules 6 `close` waits for the correction, and a long correction refuses shortly before a deadline. See [the decision](../when-a-change-takes-effect.md).

**Test.** `members/late_correction_changes_an_ended_ballot` and `members/correction_outlasts_a_deadline`, on rules 6 and 7, and `crates/treasury/tests/model/overlaps.rs`.
