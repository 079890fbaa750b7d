# F1902: return cannot use its own coins

**Found by** an independent, model-run test of the fixes of bank runs and record dates.

**How it showed.** `bank return` says that the treasury is short, although the run's coins are set aside for just that.
The treasury has 1,000 coins of its own, and 500 that are set aside for a bank run. While a dividend shares
out the 1,000, the bank returns the payment of 500. The command holds it against the free money alone, and
sends nothing. With --control the dividend has ended.

**Cause.** Since the fix of F1012 a run's coins stay set aside, but the commands' forecast still charged a return to the free money.

**Fix.** The forecast takes a return's coins from those that are set aside. If its run is settled after all, the fund refuses what it cannot pay.

**Test.** [`treasury/return_cannot_use_its_own_coins`](../../tests/regression/cases/treasury/return_cannot_use_its_own_coins.py).
