# F3201: a call fails only because it was frozen

**Found by** a model-run test of 0.6.0.

**How it showed.** A contract paid itself, viewed another, ran long and paid its balance out. Its simulation succeeded, and the call failed as an overdraft.

**Cause.** The view raised the call's funds, which a frozen state does not keep. A simulation never thaws.

**Fix.** [A decision of its own](../the-halt.md). Under rules 7 the call fails in one piece too. Under rules 6 the simulation forgets what a freeze would.

**Test.** [`ledger/freeze_forgets_a_payment_to_oneself`](../../tests/regression/cases/ledger/freeze_forgets_a_payment_to_oneself.py), and the generator in `crates/audit/tests/anything`.
