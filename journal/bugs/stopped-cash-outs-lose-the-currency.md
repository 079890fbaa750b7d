# F3464: a treasury forgot its currency when cash-outs were stopped

**Found by** a model-run test of [the reconciler](../one-reconciler.md) and the fixes that came with it.

**How it showed.** After `bank stop`, the first payout of a treasury with cash-outs in kronor was in euros.

**Cause.** Only a standing offer counted.

**Fix.** The last cash-out or payout decides. If an offer has ended unused and there is neither, the command asks.

**Test.** [`bank/stopped_cash_outs_lose_the_currency`](../../tests/regression/cases/bank/stopped_cash_outs_lose_the_currency.py).
