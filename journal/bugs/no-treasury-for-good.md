# F235: the console denied a treasury for good

**Found by** an independent, model-run test of the treasury and the console.

**How it showed.** A link that was opened before its treasury was final said "There is no treasury" until it was reloaded.

**Cause.** The page loaded the treasury once, and took its absence for lasting too. An account's card of membership did the same.

**Fix.** No load ends on an answer that something is missing: it is made again every 4 s, whatever its page says. And every page must say how often its answer can change, where the default was never. That also renews a block that is not final, and the hint for a mistyped id.

**Test.** `a treasury that is missing at first…` in `web/test/staleness.test.ts`, and `tests/regression/cases/console/no_treasury_for_good.py`.
