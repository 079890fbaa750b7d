# F3264: two equal votes leave an election without a result

**Found by** a model-run test of 0.6.0.

**How it showed.** Two members sent the same vote, sealed with the randomness 0. The tally landed, no trustee could decrypt it, and its record was called false.

**Cause.** With the identity as a first point, the challenge drops out of the proofs, so one vote is valid for any row. The commands then kept the wanted votes by their trackers, and lost one of the two.

**Fix.** The commands keep every row of a tracker, which also saves an election that has such votes. Under rules 7 the contract refuses them.

**Test.** [`ballots/twin_votes_block_an_election`](../../tests/regression/cases/ballots/twin_votes_block_an_election.py), and `a_vote_that_is_sealed_with_no_randomness_is_refused`.
