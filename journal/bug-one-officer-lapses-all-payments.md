# F32: one officer lapses all payments

The project's own records admitted it.

**How it shows.** One officer can lapse every pending payment, by cancelling a waiting call. Cancelling a spare last approval lapses the real one.

**Cause, as far as known.** Every approval lapses at any cancel of an officer's call to the same contract, as docs/treasury.md says.

**Test.** `known-bugs/cases/admitted/one_officer_lapses_all.py`, which `known-bugs/run F32` runs. It shows only the first part.

It is open, as there has been no time to try a fix.
