# F1892: doomed dividend is counted

**Found by** an independent, model-run test of the fixes of bank runs and record dates.

**How it showed.** The register changed while a new dividend waited in line, so the fund was sure to refuse it. The commands still counted
it as about to be paid. They refused a sound withdrawal, and a repeat of the dividend followed the doomed call.

**Cause.** The commands' forecast of the line lacked the new rule that no approval counts for a later record date than it was signed for.

**Fix.** If the register has changed since a waiting approval of a payout was signed, `is_void` tries it on the fund. A copy of the rule
would be wrong for the fund of 0.4.0, which pays such a dividend. A repeat is now told to wait for the call or cancel it, as for any that has lapsed.

**Cost.** One short simulation for each such approval.

**Test.** [`treasury/doomed_dividend_is_counted`](../../tests/regression/cases/treasury/doomed_dividend_is_counted.py).
