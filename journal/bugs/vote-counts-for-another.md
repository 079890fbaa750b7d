# F95: a vote counts for another member

**Found by** an independent, model-run test of edge cases.

**How it showed.** Ann's vote waited behind a tally. She and Bob swapped addresses and were then both moved, and it counted
with Bob's shares.

**Cause.** The register kept only the last member to leave each address, and Bob's leaving replaced Ann's.

**Fix.** A row records when its member came to an address that another had left. When they leave it in turn, the register keeps
the earlier departure under the address and that time. A vote that waited goes by the first such handover since a block held it.
Writing the handover on arrival was simpler, but took a chunk of 0.1.0's commands past its 400 units.

**Test.** `a_waiting_vote_is_that_of_whoever_had_its_key_however_often_that_changes_hands` in
`crates/treasury/tests/sandbox/late.rs`.

**Cost.** A read and a write when a member leaves an address that was another's, kept for good. A large import that takes out
only such members may outgrow a first run, and then loads a chunk to a block.
