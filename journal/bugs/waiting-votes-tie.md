# F202: two waiting votes get one date

**Found by** a lead from an independent, model-run test of ballots.

**How it showed.** A member's vote from a fast clock stood. They voted twice more while a tally locked the ballots. The last vote was refused
as a tie, and the one before it stood.

**Cause.** Each was dated a millisecond after the vote that stood, which neither had replaced yet.

**Fix.** `ballot vote` and the TypeScript client add a millisecond for each of the member's calls that wait at the ballots.

**Test.** `of_two_votes_that_wait_behind_one_from_a_fast_clock_the_later_stands` in `crates/cli/tests/nodes/treasury/reruns.rs`, and
its twin in `web/test/voting.test.ts`.

**Cost.** One more request, made beside another.
