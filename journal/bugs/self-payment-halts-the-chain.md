# F3205: one call stops every node for good

**Found by** a model-run test of 0.6.0.

**How it showed.** A contract paid itself, viewed another, paid its balance out and ran long. Every node stopped at the landing, and again at each start.

**Cause.** A view refreshed what the caller may pay from the staged balances, which count its payment to itself. A long call lands all its debits before any credit.

**Fix.** [A decision of its own](../the-halt.md). A landing is checked before it writes, and fails as an overdraft. Under rules 7 a view leaves the caller's funds alone.

**Test.** [`ledger/self_payment_halts_the_chain`](../../tests/regression/cases/ledger/self_payment_halts_the_chain.py), `upgrade/halted_chain_goes_on landing`, the recording `own-payment`, and the generator in `crates/audit/tests/anything`.
