# F2194: corrected move retires a leaver

**Found by** an independent, model-run test of the fixes of sheets and payments.

**How it showed.** A leaver is shut out for good if a mistaken move to her account is corrected by a second move. Ada has left with coins in her account. Ben has lost his key, and the treasurer moves him to her account by mistake, and then to his new key. Ada can no longer cash out. Taking both moves back, one by one, does not help.

**Cause.** contracts/register/src/members.rs move_back: the leaver comes back only if the very next move is the one back; a move onward retires the address, and coming back to it clears came_ms, so undoing step by step fails too.

**Fix.** `give_back` (F2193) goes by the register's records of moves and handovers, so the moves can be taken back one by one, at any time.
A move onward alone still retires the address. It looks just like that of a member whose key was stolen, and a thief could then use the leaver's rights.

**Test.** [`treasury/corrected_move_retires_a_leaver`](../../tests/regression/cases/treasury/corrected_move_retires_a_leaver.py).
