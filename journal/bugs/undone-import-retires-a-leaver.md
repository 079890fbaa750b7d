# F2193: undone import retires a leaver

**Found by** an independent, model-run test of the fixes of sheets and payments.

**How it showed.** A leaver is shut out of her account by a mistaken import, although that is undone as the manual says. Ada has left with coins in her account. A sheet gives Ben that account by mistake, and the treasurer imports the right one with `--restore`. Ada's account is then retired as Ben's. She cannot cash out, and neither a list nor a withdrawal can pay her.

**Cause.** the fix of undone_move_retires_a_leaver is only in Edit::move_back; `import --restore` retires the leaver's address as the passing holder's.

**Fix.** None yet.

**Test.** [`payers/undone_import_retires_a_leaver`](../../known-bugs/cases/payers/undone_import_retires_a_leaver.py), which is expected to fail.
