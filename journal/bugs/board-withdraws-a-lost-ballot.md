# F1550: the board can withdraw a ballot that it is losing

**Found by** the project's own records, which admitted it.

**How it showed.** Every member had voted no. The board withdrew the ballot, which then had no result.

**Cause.** Votes are public, and a ballot can be withdrawn for as long as it takes them. See [elections](../elections.md).

**Fix.** None yet.

**Test.** `known-bugs/run F1550`, which is expected to fail.
