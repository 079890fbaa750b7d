# F2115: given up key is offered to keep it frozen

**Found by** an independent, model-run test of the clients, the console and a treasury's commands.

**How it showed.** A device that had ended its side of a dispute was offered "Keep it frozen", which the ledger always denies. A payment from a frozen account was said to be perhaps paid.

**Cause.** The API did not show which keys had given up. And a node's denial leaves an outcome in doubt, since a proxy may have tried another node first.

**Fix.** An account's keys come with `given_up_by`, and such a device is told to turn to the cooperative. The console signs nothing but changes of keys for an account that it has seen frozen, and finds frozen still. A freeze that it has not yet seen leaves the outcome in doubt, as before.

**Test.** [`console/given_up_key_is_offered_to_keep_it_frozen`](../../tests/regression/cases/console/given_up_key_is_offered_to_keep_it_frozen.py), and "stopping another device freezes the account until both agree" in web/test/devices.test.ts.
