# F8: bench found wrong balances

The project's own records admitted it.

**How it shows.** Three bench runs found wrong balances, and each was blamed on the bench. In two the chain held transfers that had been given up as refused. F69 has that symptom, but is not shown to be their cause.

**Cause, as far as known.** Not shown. F69 has that symptom. See [hardening.md](hardening.md) and [rate-among-sixty.md](rate-among-sixty.md).

**Test.** It has none yet.

It is open, as there has been no time to try a fix.
