# F3259: A payout that waits runs out of units if members get new keys meanwhile

**Found by** a model-run test of 0.6.0.

**How it showed.** It ran for its whole length, failed, and paid nobody.

**Cause.** Its units covered only the moves that the register had when it was signed.

**Fix.** A payout that must wait prepays for 20,000 more. `rekey` and `correct` refuse a change that a waiting payout could not follow, and name the top-up.

**Test.** `members/waiting_payout_runs_out_after_a_rekey`, on rules 6 and 7. The case now sends the rekey last, because a payout's command waits for a running one.
