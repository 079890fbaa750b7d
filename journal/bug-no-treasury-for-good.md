# F235: the console denied a treasury for good

**Found by** an independent, model-run test of the treasury and the console.

**How it showed.** A link that was opened before its treasury was final said "There is no treasury" until it was reloaded.

**Cause.** The page loaded the treasury once, and took its absence for lasting too. An account's card of membership did the same.

**Fix.** Both ask again every 4 s until they find it.

**Test.** `a treasury that is missing at first…` in `web/test/staleness.test.ts`, and `known-bugs/cases/console/no_treasury_for_good.py`.
