# F2040: a deployer freezes a contract that they have given up

**Found by** an independent, model-run test of waiting calls and approvals.

**How it showed.** A vault's deployer had given its authority to nobody. They began an endless upgrade of a token, gave that authority to nobody too, and had the vault call the token. The vault's whole line slept for good.

**Cause.** The two had the same deployer and the same deciders, namely none, so the callee was [trusted](../blocked-calls.md).

**Fix.** A callee is trusted only if one of the deciders has sent its upgrade. Asking only that there are deciders would leave the same hole for an address whose key nobody has.

**Test.** `calls::blocked::an_upgrade_that_nobody_can_stop_holds_up_nobody` in the ledger, and the case `contracts/deployer_freezes_a_contract_given_up`.
