# F1821: an undone move retires a leaver

**Found by** an independent, model-run test of a cooperative's year.

**How it showed.** Ben is moved to a leaver's account by mistake, and moved back. The account is then retired as Ben's, so the leaver can neither cash out nor be paid.

**Cause.** Leaving the address overwrites the leaver's departure, and moving back does not restore it.

**Fix.** None has been tried yet. Restoring it must keep the handover by which waiting votes go.

**Test.** [`year/undone_move_retires_a_leaver`](../../known-bugs/cases/year/undone_move_retires_a_leaver.py), which is expected to fail.
