# F3044: after a restore, a board without the clerk's notes paid a bank payout again

**How it showed.** Only the machine that had written a payout's files knew that the bank may have paid. After a restore, officers at their own machines could pay the dividend again.

**Where it was found.** It was a stated limit of [payouts by bank](../bank-payouts.md). No release had it.

**The fix.** Each approver's command notes the payout and the chain's timeline. On a later timeline that lacks the payout, it pays no dividend or list until that is settled. Any two majorities of a board share an officer, so one of them refuses.
The console keeps no notes, so a proposer who took no part in the lost payout, with approvers in the console, can still pay it twice. The chain cannot help, since the blocks that knew of the payout are gone.

**Test.** `treasury/board_without_the_clerks_notes_pays_twice`.
