# F254: a vote from a device that slept counted as prompt

**Found by** an independent, model-run test of the clients, by reading.

**How it showed.** With the steady clock held still during its reads, `prepareVote` dated an old press after a vote that was made meanwhile.

**Cause.** Both clients measured the time since the press on the monotonic clock, which may stand still while a device is suspended.

**Fix.** They take the longer of that time and the time by the date.

**Cost.** If the date is set forward in mid-vote, the member may have to vote again.

**Test.** `a press that a sleep of the device held up…` in `web/test/voting.test.ts`, and `a_vote_is_not_prompt_after_a_suspension…` in the command's `ballot.rs`. No real device was suspended.
