# F1868: frozen account gets dead advice

**Found by** an independent, model-run test of the fixes of keys and approvals.

**How it showed.** A frozen account's refusal said to withdraw the objection, which was refused too.

**Cause.** The text was older than `end-dispute`.

**Fix.** It says to end the dispute.

**Test.** `tests/regression/cases/treasury/frozen_account_gets_dead_advice.py`.
