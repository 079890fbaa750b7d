# F1823: a rerun denies a replaced key

**Found by** an independent, model-run test of a cooperative's year.

**How it showed.** An officer gave the last approval of `replace-key`, and ran the command again. It said "NOT done yet" and opened a second proposal, whose approval began to remove the member's newer phone.

**Cause.** The command never looked whether the order was in effect.

**Fix.** If no new key is proposed for that account, and this key is its only one or waits to be, the command waits until that is final, says that it was done before, and sends nothing.

**Left.** Once the member has added another key, the same command is a new order, since that is how a board removes a stolen one.

**Test.** [`treasury/rerun_denies_a_replaced_key`](../../tests/regression/cases/treasury/rerun_denies_a_replaced_key.py).
