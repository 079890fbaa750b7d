# F1664: returned authority lands an upgrade

**Found by** an independent, model-run test of the second fixes of approvals and bank runs.

**How it showed.** An owner hands a contract on while their upgrade runs, and the heir hands it back. Two terms have ended, so
the upgrade must be undone, and the audit must pass. With --control the heir keeps the authority.

**Cause.** Handing it on counts no change, so the holder gets the same term again.

**Fix.** A term is made of counts that only rise, and handing the authority on raises one.

**Test.** [`contracts/returned_authority_lands_an_upgrade`](../../tests/regression/cases/contracts/returned_authority_lands_an_upgrade.py), and `an_upgrade_does_not_land_once_its_authority_has_gone_and_come_back`.
