# F3200: a callee's payment in tokens has no memo

**Found by** a model-run test of 0.6.0.

**How it showed.** A contract that another had called paid in coins and in its token, and only the coins had its memo in the history.

**Cause.** A callee's memo was noted only beside its coins.

**Fix.** A callee's purse notes the credits and the memo of each call of it. An archive that has already indexed such a payment keeps it without the memo, until its index is built again.

**Test.** [`ledger/callees_token_payment_loses_its_memo`](../../tests/regression/cases/ledger/callees_token_payment_loses_its_memo.py).
