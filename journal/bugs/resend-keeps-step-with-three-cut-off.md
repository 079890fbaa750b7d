# F2230: resend keeps step with three cut off

**Found by** an independent, model-run test of the fixes of backups and of the console.

**How it showed.** Behind nginx's round robin over four nodes, three of them cut off, a payment never reaches the sound one.

Those are followers at a site that has lost its link. A look that finds the payment at a cut-off node resets
the client's count of misses, so its looks and copies repeat in step with the balancer until its time is up.
With --control only two are cut off, and then the fix works.

**Cause.** web/client/delivery.ts `watch` resets `misses` whenever a look finds the transaction, even at a cut-off node that merely holds it. With one sound node of four, looks and copies fall into step again and `send` ends in OutcomeUnknown, unpaid after 45 s. Two cut off of three, and two of four, work. The commands got through with three of four cut off, though wait.rs has the same reset.

**Fix.** The count of misses is never reset by a look, and its cap is 8 where it was 3. Keeping the count was not enough by reading: the three copies after a miss at the sound node go to exactly the three others. So a round robin of up to 8 nodes is covered, and a client whose transaction no node keeps sends more copies. Lists of transactions count in the same way. The Rust client is unchanged, since no failure of it has been seen.

**Test.** [`backup/resend_keeps_step_with_three_cut_off`](../../tests/regression/cases/backup/resend_keeps_step_with_three_cut_off.py).
