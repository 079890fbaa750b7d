# F1903: waiting return is counted twice

**Found by** an independent, model-run test of the fixes of bank runs and record dates.

**How it showed.** The commands charge a waiting return to the treasury's free money, though its coins are set aside.
The treasury has 1,000 coins of its own, and 500 that are set aside for a bank run. While a dividend of 100
runs, the return of those 500 waits in line. A withdrawal of 800 is then refused, because only 400 would be
left. In truth 900 are. With --control the return is credited before the dividend.

**Cause.** Since the fix of F1012 a run's coins stay set aside, but the commands' forecast still charged a return to the free money.

**Fix.** The forecast takes a return's coins from those that are set aside. If its run is settled after all, the fund refuses what it cannot pay.

**Test.** [`treasury/waiting_return_is_counted_twice`](../../tests/regression/cases/treasury/waiting_return_is_counted_twice.py).
