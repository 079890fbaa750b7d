# F2233: page promises a frozen officers approval

**Found by** an independent, model-run test of the fixes of backups and of the console.

**How it showed.** A proposal's page tells an officer whose account is frozen that their approval would carry the payment out.

The seat is a member's account, whose two keys are in dispute. The board's pages never learn of the freeze,
since only the member's pages call `keysOf`. So the page promises, signs, and then says that the approval "may
or may not count" and is to be signed again. It never names the freeze. With --control nobody objects.

**Cause.** web/console/actors.ts `isFrozen` knows only accounts that `keysOf` has read, and the board's pages read keys through `adopt`, which bypasses it. The page says "would carry this out", signs, then says "may or may not count ... sign it again", and never names the freeze.

**Fix.** The page reads a member's keys with `keysOf`, and names a freeze in place of its promise. `adopt` reads them in that way too, so no page that a key file opens signs for an account that it has seen frozen.

**Test.** [`backup/page_promises_a_frozen_officers_approval`](../../tests/regression/cases/backup/page_promises_a_frozen_officers_approval.py).
