# F108: the console signs an old press after a newer vote

**Found by** an independent, model-run test of the console in Chromium.

**How it showed.** A press of yes on a stalled phone was signed 30 s later, dated after the member's newer no,
and reversed the ballot.

**Cause.** `prepareVote` raised the date past whatever vote it found, however late it found it. The page
bounded the date by a status that could be old.

**Fix.** A vote is dated as of the press, by a status that is read after it. It passes a vote with a later
date only if that was read within 2 s. The page says that it is signing, and signs nothing if the vote that
stands is not the one that it had quoted, or if its form has gone.

**Test.** In `web/test/voting.test.ts`, "a press that a stalled connection held up replaces no later vote" and
"nothing is signed once the member has left the ballot's page" failed without the fix.

**Cost, and what is left.** One more request for each vote. A member whose last vote is dated ahead cannot
replace it through a node that takes over 2 s.
