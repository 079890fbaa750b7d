# F2193: undone import retires a leaver

**Found by** an independent, model-run test of the fixes of sheets and payments.

**How it showed.** A leaver is shut out of her account by a mistaken import, although that is undone as the manual says. Ada has left with coins in her account. A sheet gives Ben that account by mistake, and the treasurer imports the right one with `--restore`. Ada's account is then retired as Ben's. She cannot cash out, and neither a list nor a withdrawal can pay her.

**Cause.** the fix of undone_move_retires_a_leaver is only in Edit::move_back; `import --restore` retires the leaver's address as the passing holder's.

**Fix.** One function, `give_back`, now serves moves and imports. A retired address goes back to the leaver who had it before, once its later holder has gone from it to an address that he had earlier.
An import's chunks add the member and retire the address in either order, so both changes try it. The client's plan is unchanged.
It added 1.9 KB to the register, and 0.1.0's dearest chunk then ran out of its 400 units. Plain loops in two views won most of that back, and `#[inline]` made it worse.
A mistake from before rules 4 is not undone so, since no moves were recorded then.

**Test.** [`treasury/undone_import_retires_a_leaver`](../../tests/regression/cases/treasury/undone_import_retires_a_leaver.py).
