# F10: a waiting vote is lost in the upgrade

**Found by** the project's own records, which admitted it.

**How it showed.** A vote that waited failed if 0.1.0 had moved its member meanwhile, and the result flipped.

**Cause.** 0.1.0 recorded no time for a move, so the vote looked like one by a key that was already retired.

**Fix.** Such a vote counts if it waited under 0.1.0 and its member has no other vote. The new key can replace it.

**Test.** `a_waiting_vote_whose_key_the_first_release_retired_counts_but_replaces_none` in
`crates/treasury/tests/sandbox/heritage.rs`.

**Cost, and what is left.** It cannot be known which came first. So a thief's vote that waited across the upgrade counts
for a member who never votes, and a member's true change of mind is refused.

**Since rules 4.** Such a vote is refused as unknown, and the member can vote with their new key. See [Calls that carry their context](../calls-with-context.md).

**Still open.** In 0.4.0 a case passed only because it cast the lost vote again. Its strict check is back, and is expected to fail.
