# F159: two dittos in a row shift the shares

An independent, model-run test of the clients and sheets found it.

**How it shows.** Two ditto marks in one row of a CSV load another number as the shares.

**Cause, as far as known.** Only rows that are wider than the others are looked at.

**Test.** `known-bugs/cases/connectors/two_dittos_in_a_row.py`, which `known-bugs/run F159` runs.

It is open, as there has been no time to try a fix.
