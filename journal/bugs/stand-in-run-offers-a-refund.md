# F1609: stand in run offers a refund

**Found by** an independent, model-run test of lost bank runs.

**How it showed.** The story of treasury/put_back_refunds_a_paid_request, with the refusals followed. Release 0.4.0 pays Ada and
Ben, and Ada's row is deleted as she leaves. After a restore and the upgrade the treasurer renames the record,
and exports. The command offers --cancel-missing for Ada, although the record beside it lists her request as
paid. That refunds her. With --control the new release wrote the record.

**Cause,** from reading the code. The export does not look at the numbers in a `.lost` record of 0.4.0.

**Fix.** The steps by hand are gone. The command reads the old run's file for the bank, and puts back just what that paid. See [lost bank runs](../lost-bank-runs.md).

**Test.** [`treasury/stand_in_run_offers_a_refund`](../../tests/regression/cases/treasury/stand_in_run_offers_a_refund.py).
