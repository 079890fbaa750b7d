# F3241: a refused dividend by a named record date had been proposed

**Found by** a model-run test of 0.6.0.

**How it showed.** After a restore the command said that nothing was sent, but its proposal was on the chain. Two officers without notes approved it, and a member was paid twice.

**Cause.** The notes were checked in several places, and none came before the call that fixes the record date.

**Fix.** Every call that proposes or approves an order passes one check before it is signed.

**Test.** [`losses/refused_dated_dividend_is_proposed`](../../tests/regression/cases/losses/refused_dated_dividend_is_proposed.py).
