# F1821: an undone move retires a leaver

**Found by** an independent, model-run test of a cooperative's year.

**How it showed.** Ben is moved to a leaver's account by mistake, and moved back. The account is then retired as Ben's, so the leaver can neither cash out nor be paid.

**Cause.** Leaving the address overwrites the leaver's departure, and moving back does not restore it.

**Fix.** A move back puts the leaver's departure in place again, and records the mover's as a handover, so a vote of the mover that still waits is not counted for the leaver.
Any other move still retires the address, since its key may be stolen.

**Test.** [`treasury/undone_move_retires_a_leaver`](../../tests/regression/cases/treasury/undone_move_retires_a_leaver.py). `an_undone_move_gives_a_leaver_their_address_back_but_no_vote_that_waited` in `crates/treasury/tests/sandbox/identity.rs` has the vote.
