# F1664: returned authority lands an upgrade

**Found by** an independent, model-run test of the second fixes of approvals and bank runs.

**How it showed.** An owner hands a contract on while their upgrade runs, and the heir hands it back. Two terms have ended, so
the upgrade must be undone, and the audit must pass. With --control the heir keeps the authority.

**Cause,** from reading the code. Handing it on counts no change, so the holder gets the same term again.

**Fix.** None has been tried yet.

**Test.** [`moves/returned_authority_lands_an_upgrade`](../../known-bugs/cases/moves/returned_authority_lands_an_upgrade.py), which is expected to fail.
