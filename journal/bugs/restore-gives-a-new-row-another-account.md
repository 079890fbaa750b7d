# F2390: restore gives a new row another account

**Found by** an independent, model-run test of a treasurer's year.

**How it showed.** Undoing a mistaken removal gives a member another account, if her row still says `new`. Zoe joined by a row with `new`, which stays in the cooperative's sheet, since later imports let her keep her account. She claims it. A sheet that is cut short then removes her, and the treasurer at once imports the very sheet from before, with --restore and its totals. Those with empty cells come back, but Zoe becomes a new member at an unclaimed account, with no question. Her next dividend goes there, and her key has no vote.

**Cause.** `Leavers::of` takes only rows with an empty address, and `People::who` calls any added row with `new` a new person, even if the change that is being undone removed that very id.

**Fix.** With `--restore`, a row that says `new` is refused if someone with that id has left an account, unless they had gone before the change that removed the sheet's other returning members. The row has two readings, so the importer writes the address, or leaves a joiner to the next import. That costs a true joiner with a leaver's id a second import.

**Test.** [`treasury/restore_gives_a_new_row_another_account`](../../tests/regression/cases/treasury/restore_gives_a_new_row_another_account.py).
