# F1823: a rerun denies a replaced key

**Found by** an independent, model-run test of a cooperative's year.

**How it showed.** An officer gave the last approval of `replace-key`, and ran the command again. It said "NOT done yet" and opened a second proposal, whose approval began to remove the member's newer phone.

**Cause.** The command never looked whether the order was in effect.

**Fix.** None yet. If no such proposal is pending, and the key is the account's only one or waits to be, the command should say that it is done and send nothing.

**Test.** [`year/rerun_denies_a_replaced_key`](../../known-bugs/cases/year/rerun_denies_a_replaced_key.py), which is expected to fail.
