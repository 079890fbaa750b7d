# F3253: A vote by a key that was corrected away counts, if the ballot opened during the correction

**Found by** a model-run test of 0.6.0.

**How it showed.** Eve voted with Bob's shares while the correction ran. It landed before the close, but the tally counted her vote.

**Cause.** The tally visited only the denials whose call began after the opening.

**Fix.** It visits all that have landed since the ballot's record date. On rules 6 an opening waits for the correction. See [the decision](../when-a-change-takes-effect.md).

**Test.** `members/long_correction_leaves_a_wrong_vote`, on rules 6 and 7, and `crates/treasury/tests/model/overlaps.rs`. The case now approves an earlier proposal, because `ballot open` waits for the register.
