# F1809: the commands of 0.4.0 cannot approve a revoked order again

**Found by** an independent, model-run test of mixed releases.

**How it showed.** After the move to rules 5, an officer with the commands of 0.4.0 proposed an order that they had once revoked. Each try failed as revoked since it was signed, and named no remedy.

**Cause.** Those commands sign the number 0 for every new motion, as they did for the revoked one.

**Fix.** The approval must still fail, since a late copy carries the same number. The failure now says so, and says to use the present commands.

**Test.** [`upgrade/old_command_cannot_approve_again`](../../tests/regression/cases/upgrade/old_command_cannot_approve_again.py).
