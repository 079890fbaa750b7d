# F2390: restore gives a new row another account

**Found by** an independent, model-run test of a treasurer's year.

**How it showed.** Undoing a mistaken removal gives a member another account, if her row still says `new`. Zoe joined by a row with `new`, which stays in the cooperative's sheet, since later imports let her keep her account. She claims it. A sheet that is cut short then removes her, and the treasurer at once imports the very sheet from before, with --restore and its totals. Those with empty cells come back, but Zoe becomes a new member at an unclaimed account, with no question. Her next dividend goes there, and her key has no vote.

**Cause.** `Leavers::of` takes only rows with an empty address, and `People::who` calls any added row with `new` a new person, even if the change that is being undone removed that very id.

**Fix.** None has been tried yet.

**Test.** [`years/restore_gives_a_new_row_another_account`](../../known-bugs/cases/years/restore_gives_a_new_row_another_account.py), which is expected to fail.
