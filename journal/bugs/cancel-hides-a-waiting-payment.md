# F2229: cancel hides a waiting payment

**Found by** an independent, model-run test of the fixes of backups and of the console.

**How it showed.** After any cancel at the fund, a proposal's page overlooks the payments that wait, though they still count.

The treasury holds 10,000. A small dividend runs, and the last approval of a withdrawal of 8,000 waits behind
it. Ann cancels a waiting proposal of something else, which lapses no other. `treasury approve` refuses a
second withdrawal of 5,000, since the money will be gone. The page offers it with no warning, and the approval
fails. With --control Ann cancels nothing.

**Cause.** web/client/board.ts `ahead`, `stands` wants `cancels` and `revocations` equal to the present basis, which is the rule of rules 4. Under rules 5 a cancel or revocation of another proposal lapses nothing, so the page drops every waiting payment and shows no shortfall. The commands ask the view `is_cancelled`, and refuse.

**Fix.** `stands` in line.ts follows the commands' rule: it asks the view `is_cancelled` after a cancel, and tries the approval after a revocation or a change of the register. That costs up to three reads for each call in line.

**Test.** [`backup/cancel_hides_a_waiting_payment`](../../tests/regression/cases/backup/cancel_hides_a_waiting_payment.py).
