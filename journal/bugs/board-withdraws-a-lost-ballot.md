# F1550: the board can withdraw a ballot that it is losing

**Found by** the project's own records, which admitted it.

**How it showed.** Every member had voted no. The board withdrew the ballot, which then had no result.

**Cause.** Votes are public, and a ballot can be withdrawn for as long as it takes them. See [elections](../elections.md).

**Fix.** A ballot cannot be withdrawn once it has a vote. Tallying a withdrawn ballot was the other way, but the board could then end one early while it is ahead.

**Cost.** A mistaken ballot that has a vote runs to its end.

**Test.** `tests/regression/run F1550`. The model has the rule `VotesEndWithdrawal`.
