# F2835: an old copy of a trustee's file decrypts a second tally

**How it showed.** A ballot was decrypted, and the chain was then restarted from before its last vote. The trustees used the copies of their files that they had made on joining, and decrypted the new tally. The two results differed by that vote.

**Cause.** Only the file remembered the first tally, and the manual asks for copies of it.

**Fix.** A meeting's key is bound to the timeline on which it was made. Once a later restart has declared a loss, a trustee gives only shares that their file shows they gave before, and no ballot opens under that key. A lossless restart ends nothing.

Ending only the ballots that were open at the restart would not do: a ballot that was lost whole can be opened again, and its signed votes sent again but for one. Noting the timeline in the file would have stopped the trustees too, but only after the members had voted, since the board could not see it.

**The cost.** A ballot that had no result at such a restart must be held again, even if it lost no vote.

**Test.** [`treasury/copied_trustee_file_decrypts_again`](../../tests/regression/cases/treasury/copied_trustee_file_decrypts_again.py).
