# F3460: a credit was approved after a report had reversed its return

**Found by** a model-run test of [the reconciler](../one-reconciler.md) and the fixes that came with it.

**How it showed.** One statement returned a payment, and its credit was proposed. The next reversed that return. The command did not mention the credit, and a second officer approved it.

**Cause.** The reconciler knew only the credits that were paid, and `approve` read no kept report.

**Fix.** The command names a credit that is under way, and an officer who has the report cannot approve it.

**Test.** [`bank/credit_is_approved_after_its_reversal`](../../tests/regression/cases/bank/credit_is_approved_after_its_reversal.py).
