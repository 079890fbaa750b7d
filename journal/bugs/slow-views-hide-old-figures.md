# F234: slow views hid old figures

**Found by** an independent, model-run test of the treasury and the console.

**How it showed.** While views took 10 s, a treasury's page showed a balance that was up to 27 s old, with no banner.

**Cause.** Every answer cleared the banner, however long it had taken.

**Fix.** An answer that took over 3 s is old when it arrives, unless it is one that never changes. Its age then counts from the start of its load, on both the steady clock and the date, so a device that wakes marks what it loaded before it slept.

**Test.** `figures that took long to come…`, `a figure is as old as the load…` and `what was loaded before the device slept…` in `web/test/staleness.test.ts`, and `tests/regression/cases/console/slow_views_hide_old_figures.py`.
