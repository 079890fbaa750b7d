# F1819: the advice for resuming lacked `--restore`

**Found by** an independent, model-run test of a cooperative's year.

**How it showed.** The printed command was refused, and the register stayed half loaded.

**Cause.** It had only the options for reading the sheet.

**Fix.** It also has those that decide who a row is.

**Test.** `tests/regression/cases/treasury/resume_advice_drops_restore.py`.

**Cost.** None.
