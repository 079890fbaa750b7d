# F3468: after a second restore, a put-back paid a stolen account

**Found by** a model-run test of the fix of F3240.

**How it showed.** A member had joined after an earlier restore. A later one lost her `rekey`, and `bank put-back` paid her stolen account.

**Cause.** The fix of F3240 took any account from after any loss for one that is later than the record.

**Fix.** Only an account that was given out since the last loss is.

**Test.** [`losses/second_put_back_pays_a_stolen_account`](../../tests/regression/cases/losses/second_put_back_pays_a_stolen_account.py).
