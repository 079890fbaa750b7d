# F95: a vote counts for another member

**Found by** an independent, model-run test of edge cases.

**How it showed.** Ann's vote waited behind a tally. She and Bob swapped addresses and were then both moved, and it counted
with Bob's shares.

**Cause.** The register kept only the last member to leave each address, and Bob's leaving replaced Ann's.

**Fix.** When a member comes to an address that another has left, the register keeps that departure under the address and
the time. A vote that waited goes by the first such handover since a block held it.

**Test.** `a_waiting_vote_is_that_of_whoever_had_its_key_however_often_that_changes_hands` in
`crates/treasury/tests/sandbox/late.rs`.

**Cost.** A read and a write for each address that is used again, kept for good, and a read for a vote that waited.
